package io.cutcheck.trace;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads a run in stages: the manifest, each log, the message links, the order. A stage that finds
 * problems is the last, since what later stages found would only be their consequences.
 *
 * <p>With several threads the logs are parsed in groups. What is wrong with a log can depend on
 * those before it, so at any sign of trouble they are all parsed again as one group, and a
 * rejection is the same for any number of threads.
 */
final class RunReader {
  private static final String UNSEALED =
      "the run is unsealed: with no \"end\" lines and no manifest.json, a log that was cut short"
          + " can't be noticed";

  /** More groups than threads even out the differences between them. */
  private static final int GROUPS_PER_THREAD = 3;

  private static final int LEAST_GROUP_BYTES = 1 << 18;

  private final RunFiles files;
  private final Limits limits;
  private final List<RunFiles.Log> logs;
  private final Manifest manifest;

  RunReader(RunFiles files, Limits limits) throws IOException, RejectedRun {
    this.files = files;
    this.limits = limits;
    this.logs = files.logs();
    this.manifest = files.manifest() == null ? null : Manifest.read(files.manifest(), limits);
    if (manifest != null) {
      RejectedRun.throwIfAny(manifest.compare(logs));
    }
  }

  Trace read(int threads) throws RejectedRun {
    long worthwhile = Math.max(1, LogGroup.storedBytes(logs) / LEAST_GROUP_BYTES);
    int groups = threads == 1 ? 1 : (int) Math.min(worthwhile, (long) GROUPS_PER_THREAD * threads);
    return read((int) Math.min(threads, worthwhile), groups);
  }

  Trace read(int threads, int groupCount) throws RejectedRun {
    var tasks = new ParallelTasks(threads);
    List<LogGroup> groups = parse(groupCount, tasks);
    if (groups.size() > 1 && !(fitTogether(groups) && problemsOf(groups).isEmpty())) {
      groups.clear(); // frees their memory for the second attempt
      groups = parse(1, tasks);
    }
    RejectedRun.throwIfAny(problemsOf(groups));

    boolean sealed = manifest != null || !groups.getFirst().withEnd.isEmpty();
    var warnings = new ArrayList<>(files.warnings());
    if (!sealed) {
      warnings.add(UNSEALED);
    }
    List<PartialTrace> parts = groups.stream().map(group -> group.partial).toList();
    try {
      return new TraceAssembler(parts, logs, tasks).assemble(sealed, warnings);
    } catch (BadLogException tooMuchText) {
      throw new RejectedRun(List.of(tooMuchText.at(null, 0)));
    }
  }

  private List<LogGroup> parse(int groupCount, ParallelTasks tasks) {
    List<LogGroup> groups = LogGroup.divide(logs, groupCount, limits);
    var largestFirst = new ArrayList<>(groups);
    largestFirst.sort(Comparator.comparingLong(group -> -group.storedBytes()));
    var textBytes = new AtomicLong();
    var work = new ArrayList<Runnable>();
    for (LogGroup group : largestFirst) {
      work.add(() -> group.parse(files, manifest, limits, textBytes));
    }
    tasks.run(work);
    return groups;
  }

  /** Whether the groups agree on every name's type, and keep the limit on events between them. */
  private boolean fitTogether(List<LogGroup> groups) {
    var variables = new HashMap<String, Object>();
    var fields = new HashMap<String, Object>();
    var mapValues = new HashMap<String, Object>();
    boolean agree = true;
    long events = 0;
    for (LogGroup group : groups) {
      events += group.partial.event();
      for (ColumnBuilder variable : group.partial.variables.all()) {
        agree &= declare(variables, variable.name, variable.type);
      }
      for (ColumnBuilder field : group.partial.fields.all()) {
        agree &= declare(fields, field.name, field.type);
      }
      for (MapBuilder map : group.partial.maps.all()) {
        agree &= declare(variables, map.name, "map");
        agree &= map.type == null || declare(mapValues, map.name, map.type);
      }
    }
    return agree && events <= limits.events();
  }

  private static boolean declare(Map<String, Object> types, String name, Object type) {
    Object earlier = types.putIfAbsent(name, type);
    return earlier == null || earlier.equals(type);
  }

  private List<Problem> problemsOf(List<LogGroup> groups) {
    var problems = new ArrayList<Problem>();
    var withEnd = new ArrayList<String>();
    var withoutEnd = new ArrayList<String>();
    for (LogGroup group : groups) {
      problems.addAll(group.problems);
      withEnd.addAll(group.withEnd);
      withoutEnd.addAll(group.withoutEnd);
    }
    if (manifest == null && !withEnd.isEmpty()) {
      for (String file : withoutEnd) {
        String message = "has no \"end\" line, though " + withEnd.getFirst() + " has one";
        problems.add(new Problem(Problem.Code.TRUNCATED, message, file, 0));
      }
    }
    return problems.isEmpty() ? strayNulls(groups) : problems;
  }

  /** Only the whole run shows whether a name that stands with {@code null} is a map. */
  private static List<Problem> strayNulls(List<LogGroup> groups) {
    var all = new ArrayList<MapBuilder>();
    var trueMaps = new HashSet<String>();
    for (LogGroup group : groups) {
      for (MapBuilder map : group.partial.maps.all()) {
        all.add(map);
        if (map.firstObject != null) {
          trueMaps.add(map.name);
        }
      }
    }
    var problems = new ArrayList<Problem>();
    for (MapBuilder map : all) {
      if (!trueMaps.contains(map.name)) {
        String message =
            BadLogException.quote(map.name)
                + " is null, but is nowhere in the run a map: give a plain variable its type's"
                + " zero, or make it a map with {} in \"init\"";
        problems.add(
            BadLogException.malformed(message).at(map.firstNull.file(), map.firstNull.line()));
      }
    }
    return problems;
  }
}

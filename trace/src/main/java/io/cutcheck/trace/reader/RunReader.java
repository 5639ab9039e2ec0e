package io.cutcheck.trace.reader;

import static io.cutcheck.trace.reader.TraceAssembler.piecesByName;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.ParallelTasks;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.files.Manifest;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.partial.ColumnBuilder;
import io.cutcheck.trace.partial.LineSink;
import io.cutcheck.trace.partial.PartialTrace;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Reads a run in stages: the manifest, each log, the message links, the order. A stage that finds
 * problems is the last, since what later stages found would only be their consequences.
 *
 * <p>With several threads the logs are parsed in groups. What is wrong with a log can depend on
 * those before it, so at any sign of trouble they are all parsed again as one group, and a
 * rejection is the same for any number of threads.
 */
public final class RunReader {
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
  private final Function<PartialTrace, LineSink> sinks;

  public RunReader(RunFiles files, Limits limits) throws IOException, RejectedRun {
    this(files, limits, part -> part);
  }

  /** With other sinks for JSON than the partial traces, a run can only be {@link #parse}d. */
  public RunReader(RunFiles files, Limits limits, Function<PartialTrace, LineSink> sinks)
      throws IOException, RejectedRun {
    this.sinks = sinks;
    this.files = files;
    this.limits = limits;
    this.logs = files.logs();
    this.manifest = files.manifest() == null ? null : Manifest.read(files.manifest(), limits);
    if (manifest != null) {
      RejectedRun.throwIfAny(manifest.compare(logs));
    }
  }

  public Trace read(int threads) throws RejectedRun {
    int groups = groupsFor(threads);
    return read(Math.min(threads, groups), groups);
  }

  /** Stops before the links. */
  public void parse(int threads) throws RejectedRun {
    parseSoundly(groupsFor(threads), new ParallelTasks(threads));
  }

  private int groupsFor(int threads) {
    long worthwhile = Math.max(1, LogGroup.storedBytes(logs) / LEAST_GROUP_BYTES);
    return threads == 1 ? 1 : (int) Math.min(worthwhile, (long) GROUPS_PER_THREAD * threads);
  }

  private List<LogGroup> parseSoundly(int groupCount, ParallelTasks tasks) throws RejectedRun {
    List<LogGroup> groups = parse(groupCount, tasks);
    if (groups.size() > 1 && !(fitTogether(groups) && problemsOf(groups).isEmpty())) {
      groups.clear(); // frees their memory for the second attempt
      groups = parse(1, tasks);
    }
    RejectedRun.throwIfAny(problemsOf(groups));
    return groups;
  }

  public Trace read(int threads, int groupCount) throws RejectedRun {
    var tasks = new ParallelTasks(threads);
    List<LogGroup> groups = parseSoundly(groupCount, tasks);
    boolean sealed = manifest != null || !groups.getFirst().withEnd.isEmpty();
    var warnings = new ArrayList<>(files.warnings());
    if (!sealed) {
      warnings.add(UNSEALED);
    }
    Optional<BigDecimal> skew = Optional.ofNullable(manifest).flatMap(Manifest::skew);
    try {
      return new TraceAssembler(partsOf(groups), logs, files.heapCheck)
          .assemble(tasks, sealed, skew, warnings);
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
      work.add(() -> group.parse(sinks.apply(group.partial), files, manifest, limits, textBytes));
    }
    tasks.run(work);
    return groups;
  }

  /** Whether the groups agree on every name's type, and keep the limit on events between them. */
  private boolean fitTogether(List<LogGroup> groups) {
    List<PartialTrace> parts = partsOf(groups);
    var variables = piecesByName(parts, part -> part.variables);
    var maps = piecesByName(parts, part -> part.maps);
    return parts.stream().mapToLong(PartialTrace::event).sum() <= limits.events()
        && Collections.disjoint(variables.keySet(), maps.keySet())
        && variables.values().stream().allMatch(RunReader::haveOneType)
        && piecesByName(parts, part -> part.fields).values().stream()
            .allMatch(RunReader::haveOneType)
        && maps.values().stream().map(TraceAssembler::valuesOf).allMatch(RunReader::haveOneType);
  }

  private static boolean haveOneType(List<ColumnBuilder> pieces) {
    return pieces.stream().allMatch(piece -> piece.type == pieces.getFirst().type);
  }

  private static List<PartialTrace> partsOf(List<LogGroup> groups) {
    return groups.stream().map(group -> group.partial).toList();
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
    var problems = new ArrayList<Problem>();
    var byName = piecesByName(partsOf(groups), part -> part.maps);
    for (LogGroup group : groups) {
      group.partial.maps.forEach(
          (name, map) -> {
            if (byName.get(name).stream().allMatch(piece -> piece.firstObject == null)) {
              String message =
                  BadLogException.quote(name)
                      + " is null, but is nowhere in the run a map: give a plain variable its"
                      + " type's zero, or make it a map with {} in \"init\"";
              problems.add(
                  BadLogException.malformed(message)
                      .at(map.firstNull.file(), map.firstNull.line()));
            }
          });
    }
    return problems;
  }
}

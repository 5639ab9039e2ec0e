package io.cutcheck.trace;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Reads a run in stages: the manifest, each log, the message links, the order. A stage that finds
 * problems is the last, since what later stages found would only be their consequences.
 */
final class RunReader {
  private static final String UNSEALED =
      "the run is unsealed: with no \"end\" lines and no manifest.json, a log that was cut short"
          + " can't be noticed";

  private final RunFiles files;
  private final Limits limits;
  private final List<RunFiles.Log> logs;
  private final List<String> processNames;
  private final PartialTrace partial;

  RunReader(RunFiles files, Limits limits) {
    this.files = files;
    this.limits = limits;
    this.logs = files.logs();
    this.processNames = logs.stream().map(RunFiles.Log::process).toList();
    this.partial = new PartialTrace(processNames, limits);
  }

  Trace read() throws IOException, RejectedRun {
    Manifest manifest = files.manifest() == null ? null : Manifest.read(files.manifest(), limits);
    if (manifest != null) {
      RejectedRun.throwIfAny(manifest.compare(logs));
    }
    boolean sealed = readLogs(manifest);
    refuseStrayNulls();
    Events events = partial.events();
    LineNumbers lineNumbers =
        partial.lineNumbers.build(logs.stream().map(RunFiles.Log::file).toList());
    Messages messages = new MessageLinker(partial, events, lineNumbers).link();
    TopologicalSort.Sorted order =
        new TopologicalSort(events, messages).sort(processNames, lineNumbers);

    var variables = new TreeMap<String, Variable>();
    for (ColumnBuilder column : partial.variables.all()) {
      variables.put(column.name, column.toVariable());
    }
    var fields = new TreeMap<String, Field>();
    for (ColumnBuilder column : partial.fields.all()) {
      fields.put(column.name, column.toField());
    }
    Labels labels = partial.labels(events);
    var strings = new Strings(partial.strings);
    var maps = new TreeMap<String, MapVariable>();
    for (MapBuilder map : partial.maps) {
      if (map.type != null) {
        maps.put(map.name, map.toVariable(partial.strings, strings));
      }
    }
    var warnings = new ArrayList<>(files.warnings());
    if (!sealed) {
      warnings.add(UNSEALED);
    }
    return new Trace(
        processNames,
        events,
        messages,
        order,
        variables,
        fields,
        maps,
        labels,
        partial.timestamps.toTimestamps(events),
        strings,
        lineNumbers,
        sealed,
        warnings);
  }

  /** Only the whole run shows whether a name that stands with {@code null} is a map. */
  private void refuseStrayNulls() throws RejectedRun {
    var problems = new ArrayList<Problem>();
    for (MapBuilder map : partial.maps) {
      if (map.firstObject == null) {
        String message =
            BadLogException.quote(map.name)
                + " is null, but is nowhere in the run a map: give a plain variable its type's"
                + " zero, or make it a map with {} in \"init\"";
        problems.add(
            BadLogException.malformed(message).at(map.firstNull.file(), map.firstNull.line()));
      }
    }
    RejectedRun.throwIfAny(problems);
  }

  /** Tells whether the run is sealed. */
  private boolean readLogs(Manifest manifest) throws IOException, RejectedRun {
    var reader = new LogReader(partial, limits);
    var problems = new ArrayList<Problem>();
    var withoutEnd = new ArrayList<String>();
    String withEnd = null;
    for (RunFiles.Log log : logs) {
      LogReader.Result result = reader.read(log, files.open(log));
      Problem problem =
          result.problem() == null && manifest != null
              ? manifest.compare(log, result.events())
              : result.problem();
      if (problem != null) {
        problems.add(problem);
        if (problem.code() == Problem.Code.TOO_LARGE || problems.size() == Problem.MOST) {
          break;
        }
      } else if (!result.hasEnd()) {
        withoutEnd.add(log.file());
      } else if (withEnd == null) {
        withEnd = log.file();
      }
    }
    if (manifest == null && withEnd != null) {
      for (String file : withoutEnd) {
        problems.add(
            new Problem(
                Problem.Code.TRUNCATED,
                "has no \"end\" line, though " + withEnd + " has one",
                file,
                0));
      }
    }
    RejectedRun.throwIfAny(problems);
    return manifest != null || withEnd != null;
  }
}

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
  private final Draft draft;

  RunReader(RunFiles files, Limits limits) {
    this.files = files;
    this.limits = limits;
    this.logs = files.logs();
    this.processNames = logs.stream().map(RunFiles.Log::process).toList();
    this.draft = new Draft(processNames, limits);
  }

  Trace read() throws IOException, RejectedRun {
    Manifest manifest = files.manifest() == null ? null : Manifest.read(files.manifest(), limits);
    if (manifest != null) {
      RejectedRun.throwIfAny(manifest.compare(logs));
    }
    boolean sealed = readLogs(manifest);
    refuseStrayNulls();
    Events events = draft.events();
    Places places = draft.places.build(logs.stream().map(RunFiles.Log::file).toList());
    Messages messages = new Linker(draft, events, places).link();
    CausalOrder.Sorted order = new CausalOrder(events, messages).sort(processNames, places);

    var variables = new TreeMap<String, Variable>();
    for (Column column : draft.variables.all()) {
      variables.put(column.name, column.toVariable());
    }
    var fields = new TreeMap<String, Field>();
    for (Column column : draft.fields.all()) {
      fields.put(column.name, column.toField());
    }
    Labels labels = draft.labels(events);
    var strings = new Strings(draft.strings);
    var maps = new TreeMap<String, MapVariable>();
    for (MapColumn map : draft.maps) {
      if (map.type != null) {
        maps.put(map.name, map.toVariable(draft.strings, strings));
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
        draft.timestamps.toTimestamps(events),
        strings,
        places,
        sealed,
        warnings);
  }

  /** Only the whole run shows whether a name that stands with {@code null} is a map. */
  private void refuseStrayNulls() throws RejectedRun {
    var problems = new ArrayList<Problem>();
    for (MapColumn map : draft.maps) {
      if (map.firstObject == null) {
        String message =
            Fault.quote(map.name)
                + " is null, but is nowhere in the run a map: give a plain variable its type's"
                + " zero, or make it a map with {} in \"init\"";
        problems.add(Fault.malformed(message).at(map.firstNull.file(), map.firstNull.line()));
      }
    }
    RejectedRun.throwIfAny(problems);
  }

  /** Tells whether the run is sealed. */
  private boolean readLogs(Manifest manifest) throws IOException, RejectedRun {
    var reader = new LogReader(draft, limits);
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

package io.cutcheck.importer.jepsen;

import io.cutcheck.importer.ImportException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The run that is being written. Each client has a log, which a later one takes over once it is
 * done, as Jepsen's threads do. The time of an event is its entry's place in the history, and the
 * manifest says that those times are exact.
 */
final class RunFolder implements AutoCloseable {
  static final String MANIFEST = "manifest.json";
  static final String SUITE = "suite.toml";

  /** Each is an open file. */
  private static final int MOST_LOGS = 1000;

  private final Path folder;
  private final JepsenHistory history;
  private final SortedMap<String, EventLog> logs = new TreeMap<>();
  private final Map<String, Object> variables = new TreeMap<>();
  private boolean isFinished;

  /** Logs what follows an invocation. */
  interface Completer {
    void complete(ClientCall call, EventLog log) throws ImportException;
  }

  /** Until it is finished, its manifest is none, and so the run is rejected. */
  RunFolder(Path folder, JepsenHistory history) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.history = history;
    Files.writeString(folder.resolve(MANIFEST), "this import has not finished\n");
  }

  /** Names and first values in turn, for all the logs that are opened afterwards. */
  void declare(Object... namesAndValues) {
    for (int at = 0; at < namesAndValues.length; at += 2) {
      variables.put((String) namesAndValues[at], namesAndValues[at + 1]);
    }
  }

  EventLog log(String name) {
    try {
      if (!logs.containsKey(name)) {
        logs.put(name, new EventLog(folder.resolve(name + ".jsonl"), variables));
      }
      return logs.get(name);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each call gets an event for its invocation, and then those of the completer. */
  void logCalls(Completer completer) throws ImportException {
    Map<Long, Integer> ends = new HashMap<>();
    history.calls().forEach(call -> ends.merge(call.process(), call.ended(), Math::max));
    Map<Long, EventLog> owned = new HashMap<>();
    List<Integer> busyUntil = new ArrayList<>();
    Map<String, String> labels = new HashMap<>();
    for (ClientCall call : history.calls()) {
      if (!owned.containsKey(call.process())) {
        int lane = 0;
        while (lane < busyUntil.size() && busyUntil.get(lane) >= call.began()) {
          lane++;
        }
        if (lane == MOST_LOGS) {
          throw call.fault("more than " + MOST_LOGS + " processes are at work at once");
        } else if (lane == busyUntil.size()) {
          busyUntil.add(0);
        }
        busyUntil.set(lane, ends.get(call.process()));
        owned.put(call.process(), log("c" + lane));
      }
      EventLog log = owned.get(call.process());
      log.add(
          call.began(),
          labels.computeIfAbsent(call.function(), it -> "invoke " + it),
          null,
          "process",
          call.process());
      completer.complete(call, log);
    }
    log("c0");
    history
        .faults()
        .forEach(
            (at, fault) ->
                log("nemesis")
                    .add(
                        at,
                        "nemesis " + fault.function(),
                        fault.value() == null ? null : EdnValues.text(fault.value())));
  }

  /** The usual completion. */
  static void complete(ClientCall call, EventLog log, Object... changes) {
    log.add(
        call.ended(),
        call.label(),
        call.error() == null ? null : EdnValues.excerpt(call.error()),
        changes);
  }

  /**
   * Returns each process's number of events. The doubts are the first values of a log of their own.
   */
  SortedMap<String, Integer> finish(String suite) throws IOException {
    if (!history.doubts().variables().isEmpty()) {
      variables.putAll(history.doubts().variables());
      log("doubts");
    }
    SortedMap<String, Integer> counts = new TreeMap<>();
    for (Map.Entry<String, EventLog> log : logs.entrySet()) {
      log.getValue().close();
      counts.put(log.getKey(), log.getValue().events());
    }
    Files.writeString(folder.resolve(SUITE), suite);
    Files.writeString(
        folder.resolve(MANIFEST),
        EventLog.JSON.writeValueAsString(new TreeMap<>(Map.of("processes", counts, "skew", 0)))
            + "\n");
    isFinished = true;
    return counts;
  }

  /** Leaves none of its files, unless it is finished. */
  @Override
  public void close() throws IOException {
    if (isFinished) {
      return;
    }
    for (Map.Entry<String, EventLog> log : logs.entrySet()) {
      try {
        log.getValue().close();
      } finally {
        Files.deleteIfExists(folder.resolve(log.getKey() + ".jsonl"));
      }
    }
    Files.deleteIfExists(folder.resolve(SUITE));
    Files.deleteIfExists(folder.resolve(MANIFEST));
  }
}

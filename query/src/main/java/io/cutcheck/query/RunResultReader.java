package io.cutcheck.query;

import io.cutcheck.trace.Problem;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Reads a report or a rejection. An instance holds the keys that have been read so far. */
final class RunResultReader {
  private String run = "";
  private String engine = "";
  private int processes;
  private int events;
  private boolean sealed;
  private boolean proofs;
  private List<String> warnings = List.of();
  private Map<String, Long> stats = Map.of();
  private List<Verdict> verdicts;
  private List<Problem> problems;

  private RunResultReader() {}

  static RunResult read(JsonReader json) throws IOException {
    RunResultReader keys = new RunResultReader();
    json.object(key -> keys.readKey(key, json));
    return keys.result(json);
  }

  private RunResult result(JsonReader json) throws IOException {
    if (problems != null) {
      if (verdicts != null || problems.isEmpty()) {
        throw json.error("a rejection has at least one problem, and no verdicts");
      }
      return new Rejection(run, problems);
    }
    json.required(verdicts, "verdicts");
    return new Report(run, engine, processes, events, sealed, proofs, warnings, verdicts, stats);
  }

  private void readKey(String key, JsonReader json) throws IOException {
    switch (key) {
      case "run" -> run = json.string();
      case "engine" -> engine = json.string();
      case "processes" -> processes = json.integer();
      case "events" -> events = json.integer();
      case "sealed" -> sealed = json.bool();
      case "proofs" -> proofs = json.bool();
      case "warnings" -> warnings = json.list(JsonReader::string);
      case "stats" -> stats = json.map(it -> new BigDecimal(it.scalar()).longValueExact());
      case "verdicts" -> verdicts = json.list(VerdictJson::read);
      case "rejected" -> problems = json.list(RunResultReader::problem);
      default -> {}
    }
  }

  private static Problem problem(JsonReader json) throws IOException {
    Map<String, String> keys = new HashMap<>();
    List<Problem.Event> cycle = new ArrayList<>();
    json.object(
        key -> {
          if (key.equals("cycle")) {
            cycle.addAll(json.list(RunResultReader::event));
          } else {
            keys.put(key, json.scalar());
          }
        });
    String code = json.required(keys.get("code"), "code").toUpperCase(Locale.ROOT);
    String message = json.required(keys.get("message"), "message");
    return new Problem(Problem.Code.valueOf(code), message, keys.get("file"), line(keys), cycle);
  }

  private static Problem.Event event(JsonReader json) throws IOException {
    Map<String, String> keys = json.map(JsonReader::scalar);
    int number = Integer.parseInt(keys.get("event"));
    return new Problem.Event(keys.get("process"), number, keys.get("file"), line(keys));
  }

  private static long line(Map<String, String> keys) {
    return Long.parseLong(keys.getOrDefault("line", "0"));
  }
}

package io.cutcheck.query;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.query.Outcome.NamedSchedule;
import io.cutcheck.query.Outcome.Witness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A verdict's JSON, both ways. An instance holds the keys that have been read so far. */
final class VerdictJson {
  private String name = "";
  private String query;
  private Status status;
  private Expectation expect;
  private ClockSkew skew = ClockSkew.UNBOUNDED;
  private String method = "";
  private String coverage = "";
  private String progress = "";
  private long suggestedBudget;
  private Long value;
  private Witness witness;
  private GraphNode failingKey;
  private NamedSchedule replay;
  private Json holds;
  private NamedSchedule schedule;
  private Outcome.Invalid error;
  private List<String> warnings = List.of();
  private Map<String, Long> stats = Map.of();
  private final Map<String, Json> details = new LinkedHashMap<>();

  private VerdictJson() {}

  static void write(Verdict verdict, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("name", verdict.name());
    json.writeStringField("query", verdict.query());
    json.writeStringField("status", verdict.status().word());
    json.writeStringField("expect", verdict.expect().word());
    if (verdict.skew().isBounded()) {
      json.writeFieldName("skew");
      json.writeNumber(verdict.skew().toString());
    }
    if (!verdict.outcome().method().isEmpty()) {
      json.writeStringField("method", verdict.outcome().method());
    }
    writeOutcome(verdict.outcome(), json);
    if (!verdict.warnings().isEmpty()) {
      writeWarnings(verdict.warnings(), json);
    }
    for (Map.Entry<String, Json> detail : verdict.details().entrySet()) {
      json.writeFieldName(detail.getKey());
      detail.getValue().write(json);
    }
    writeStats(verdict.stats(), json);
    json.writeEndObject();
  }

  private static void writeOutcome(Outcome outcome, JsonGenerator json) throws IOException {
    switch (outcome) {
      case Outcome.Held held -> writeWitness(held.witness(), json);
      case Outcome.Measured peak -> {
        json.writeNumberField("value", peak.value());
        writeWitness(peak.witness(), json);
      }
      case Outcome.NeverHeld never -> json.writeStringField("coverage", never.coverage());
      case Outcome.Avoidable avoidable -> {
        if (avoidable.schedule().isPresent()) {
          writeSchedule(avoidable.schedule().get(), json);
        }
      }
      case Outcome.Incomplete incomplete -> {
        json.writeStringField("coverage", incomplete.coverage());
        if (incomplete.suggestedBudget() > 0) {
          json.writeNumberField("suggested_budget", incomplete.suggestedBudget());
        }
      }
      case Outcome.Invalid(String message, Span span) -> {
        json.writeObjectFieldStart("error");
        json.writeStringField("message", message);
        json.writeNumberField("position", span.start());
        json.writeNumberField("end", span.end());
        json.writeEndObject();
      }
      case Outcome.Running running -> json.writeStringField("progress", running.progress());
      case Outcome.Cancelled _ -> {}
      case Outcome.Failed(String message) -> {
        json.writeObjectFieldStart("error");
        json.writeStringField("message", message);
        json.writeEndObject();
      }
    }
  }

  private static void writeWitness(Witness witness, JsonGenerator json) throws IOException {
    if (witness.equals(Witness.NONE)) {
      return;
    }
    json.writeObjectFieldStart("witness");
    json.writeFieldName("cut");
    witness.write(json);
    if (witness.key().isPresent()) {
      json.writeFieldName("key");
      witness.key().get().write(json);
    }
    if (witness.schedule().isPresent()) {
      writeSchedule(witness.schedule().get(), json);
      if (witness.schedule().get().holds().orElse(null) instanceof Json holds) {
        json.writeFieldName("holds");
        holds.write(json);
      }
    }
    json.writeEndObject();
  }

  private static void writeSchedule(NamedSchedule schedule, JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("schedule");
    for (int turn = 0; turn < schedule.turns().turns(); turn++) {
      json.writeStartArray();
      json.writeString(schedule.processes().get(schedule.turns().process(turn)));
      json.writeNumber(schedule.turns().length(turn));
      json.writeEndArray();
    }
    json.writeEndArray();
  }

  static void writeWarnings(List<String> warnings, JsonGenerator json) throws IOException {
    json.writeFieldName("warnings");
    json.writeArray(warnings.toArray(String[]::new), 0, warnings.size());
  }

  static void writeStats(Map<String, Long> stats, JsonGenerator json) throws IOException {
    if (!stats.isEmpty()) {
      json.writeObjectFieldStart("stats");
      for (Map.Entry<String, Long> stat : stats.entrySet()) {
        json.writeNumberField(stat.getKey(), stat.getValue());
      }
      json.writeEndObject();
    }
  }

  static Verdict read(JsonReader json) throws IOException {
    VerdictJson keys = new VerdictJson();
    json.object(key -> keys.readKey(key, json));
    boolean isOpenPeak =
        keys.status == Status.INCOMPLETE
            && (keys.details.containsKey("at_least") || keys.details.containsKey("at_most"));
    if (!isOpenPeak) {
      keys.details.remove(BoundWitness.KEY);
    }
    if (keys.witness != null && keys.status != Status.HELD && keys.value == null && !isOpenPeak
        || keys.schedule != null && keys.status != Status.AVOIDABLE) {
      throw json.error("a verdict has the witness or schedule of another status");
    }
    Outcome outcome =
        switch (json.required(keys.status, "status")) {
          case HELD ->
              new Outcome.Held(
                  keys.method,
                  keys.witness == null && keys.isForEach()
                      ? Witness.NONE
                      : json.required(keys.witness, "witness"));
          case NEVER_HELD -> new Outcome.NeverHeld(keys.method, keys.coverage);
          case AVOIDABLE -> new Outcome.Avoidable(keys.method, Optional.ofNullable(keys.schedule));
          case MEASURED ->
              new Outcome.Measured(
                  keys.method,
                  json.required(keys.value, "value"),
                  json.required(keys.witness, "witness"));
          case INCOMPLETE ->
              new Outcome.Incomplete(keys.method, keys.coverage, keys.suggestedBudget);
          case INVALID -> json.required(keys.error, "error");
          case RUNNING -> new Outcome.Running(keys.progress);
          case CANCELLED -> new Outcome.Cancelled();
          case FAILED -> new Outcome.Failed(json.required(keys.error, "error").message());
        };
    String query = json.required(keys.query, "query");
    Expectation usual =
        query.strip().startsWith("definitely") || keys.isForEach()
            ? Expectation.HELD
            : Expectation.NEVER_HELD;
    Expectation expect = keys.expect == null ? usual : keys.expect;
    return new Verdict(
        keys.name, query, expect, keys.skew, outcome, keys.warnings, keys.details, keys.stats);
  }

  private void readKey(String key, JsonReader json) throws IOException {
    switch (key) {
      case "name" -> name = json.string();
      case "query" -> query = json.string();
      case "status" -> status = Status.of(json.string());
      case "expect" -> expect = json.required(Expectation.of(json.string()).orElse(null), "expect");
      case "value" -> value = json.number();
      case "skew" -> skew = ClockSkew.parse(json.scalar());
      case "method" -> method = json.string();
      case "coverage" -> coverage = json.string();
      case "progress" -> progress = json.string();
      case "suggested_budget" -> suggestedBudget = json.number();
      case "witness" -> readWitness(json);
      case "schedule" -> schedule = readSchedule(json);
      case "error" -> error = readError(json);
      case "warnings" -> warnings = json.list(JsonReader::string);
      case "stats" -> stats = json.map(JsonReader::number);
      default -> details.put(key, json.raw());
    }
  }

  /** Comments may come before the first word. */
  private boolean isForEach() {
    return query != null
        && query
            .lines()
            .map(String::strip)
            .filter(it -> !it.isEmpty() && !it.startsWith("#") && !it.equals("\\"))
            .limit(1)
            .anyMatch(it -> it.startsWith("for"));
  }

  private void readWitness(JsonReader json) throws IOException {
    json.object(key -> readOfWitness(key, json));
    if (witness != null) {
      witness =
          new Witness(
              witness.processes(),
              witness.states(),
              Optional.ofNullable(failingKey),
              Optional.ofNullable(replay).map(it -> holds == null ? it : it.withHolds(holds)));
      details.put(BoundWitness.KEY, new BoundWitness(witness));
    }
  }

  private void readOfWitness(String key, JsonReader json) throws IOException {
    if (key.equals("key")) {
      failingKey = GraphNode.read(json.tree());
    } else if (key.equals("schedule")) {
      replay = readSchedule(json);
    } else if (key.equals("holds")) {
      holds = json.raw();
    } else if (key.equals("cut")) {
      Map<String, Integer> cut = json.map(JsonReader::integer);
      witness = new Witness(List.copyOf(cut.keySet()), List.copyOf(cut.values()));
    }
  }

  private static NamedSchedule readSchedule(JsonReader json) throws IOException {
    Map<String, Integer> indexes = new LinkedHashMap<>();
    Schedule.Builder turns = new Schedule.Builder();
    json.startArray();
    while (json.nextElement()) {
      json.startArray();
      json.nextElement();
      int process = indexes.computeIfAbsent(json.string(), _ -> indexes.size());
      json.nextElement();
      int events = json.integer();
      if (json.nextElement() || events < 0) {
        throw json.error("a turn is a process and a number of events");
      }
      turns.run(process, events);
    }
    return new NamedSchedule(new ArrayList<>(indexes.keySet()), turns.build());
  }

  private static Outcome.Invalid readError(JsonReader json) throws IOException {
    Map<String, String> keys = json.map(JsonReader::scalar);
    int start = Integer.parseInt(keys.getOrDefault("position", "0"));
    int end = Integer.parseInt(keys.getOrDefault("end", "0"));
    return new Outcome.Invalid(json.required(keys.get("message"), "message"), new Span(start, end));
  }
}

package io.cutcheck.trace;

import static io.cutcheck.trace.Problem.Code.CAUSAL_CYCLE;
import static io.cutcheck.trace.Problem.Code.DUPLICATE_RECEIVE;
import static io.cutcheck.trace.Problem.Code.DUPLICATE_SEND;
import static io.cutcheck.trace.Problem.Code.MALFORMED;
import static io.cutcheck.trace.Problem.Code.SEQUENCE_GAP;
import static io.cutcheck.trace.Problem.Code.TRUNCATED;
import static io.cutcheck.trace.Problem.Code.TYPE_CONFLICT;
import static io.cutcheck.trace.Problem.Code.UNKNOWN_PROCESS;
import static io.cutcheck.trace.Problem.Code.UNMATCHED_RECEIVE;
import static io.cutcheck.trace.Problem.Code.WRONG_RECEIVER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The contract's rules for plain logs, in slow and obvious code, as a second opinion. */
final class ReferenceReader {
  private record Event(String process, int number, JsonNode json) {
    @Override
    public String toString() {
      return process + "#" + number;
    }
  }

  private record Message(int number, int sendEvent, String to) {}

  private final Set<Problem.Code> codes = EnumSet.noneOf(Problem.Code.class);
  private final List<String> facts = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final Map<String, Object> types = new HashMap<>();
  private final Map<String, Message> messages = new HashMap<>();
  private final Map<String, Event> receivers = new HashMap<>();

  private final Set<String> nulled = new HashSet<>();

  /** By process and name, a plain variable's value, or a map's contents. */
  private final Map<List<String>, String> current = new HashMap<>();

  private final Map<List<String>, Map<String, String>> contents = new HashMap<>();

  /**
   * Checks that the reader gives the same trace, or a true problem. Tells which it was. Reading in
   * several groups must change nothing.
   */
  static Set<Problem.Code> assertAgrees(Map<String, byte[]> logsByProcess) throws IOException {
    var reference = new ReferenceReader(new TreeMap<>(logsByProcess));
    var files = new HashMap<String, byte[]>();
    logsByProcess.forEach((process, log) -> files.put(process + ".jsonl", log));
    RunSource run = RunSource.ofFiles("run", files);
    assertThat(TraceFacts.whenReadIn(run, files.size() == 4 ? 2 : 4))
        .isEqualTo(TraceFacts.whenReadIn(run, 1));
    try {
      Trace trace = Traces.read(run);
      assertThat(reference.codes).isEmpty();
      if (trace.timestamps().firstIncomparable() >= 0) {
        reference.facts.removeIf(fact -> fact.matches("\\S+ has ts .*"));
      }
      assertThat(TraceFacts.of(trace)).isEqualTo(reference.facts);
      return Set.of();
    } catch (RejectedRun rejected) {
      Problem first = rejected.problems().getFirst();
      assertThat(reference.codes).as("%s", first).contains(first.code());
      return Set.of(first.code());
    }
  }

  private ReferenceReader(TreeMap<String, byte[]> logs) {
    int ends = 0;
    for (var log : logs.entrySet()) {
      ends += read(log.getKey(), log.getValue()) ? 1 : 0;
    }
    require(ends == 0 || ends == logs.size(), TRUNCATED);
    nulled.forEach(name -> require(types.containsKey("map " + name), MALFORMED));
    send(logs.keySet());
    receive();
    if (codes.isEmpty()) {
      order();
    }
    facts.add("processes " + logs.keySet() + (ends > 0 ? " sealed" : ""));
    facts.sort(null);
  }

  private boolean read(String process, byte[] log) {
    int number = 0;
    boolean started = false;
    boolean ended = false;
    for (var line : ReferenceLines.parse(log).entrySet()) {
      JsonNode json = line.getValue();
      if (json == null || ended || json.has("init") && started) {
        codes.add(MALFORMED);
      } else if (json.has("init")) {
        variables(process, 0, json.get("init"));
      } else if (json.has("end")) {
        ended = true;
        require(json.get("end").asLong() == number, TRUNCATED);
      } else {
        var event = new Event(process, ++number, json);
        events.add(event);
        facts.add(event + " on line " + line.getKey());
        require(json.path("seq").asLong(number) == number, SEQUENCE_GAP);
        variables(process, number, json.path("set"));
        facts.add(event + " has label '" + json.path("label").asText() + "'");
        if (json.has("ts")) {
          facts.add(event + " has ts " + timestamp(json.get("ts").asText()));
        }
      }
      started = true;
    }
    return ended;
  }

  private static String timestamp(String text) {
    try {
      return TraceFacts.timestamp(new BigDecimal(text));
    } catch (NumberFormatException e) {
      return text.matches("-?[0.]+[eE].*") ? "0" : "too long to compare";
    }
  }

  private void variables(String process, int state, JsonNode object) {
    for (var member : object.properties()) {
      String name = member.getKey();
      JsonNode json = member.getValue();
      String subject = process + "#" + state + " sets " + name;
      var map = contents.computeIfAbsent(List.of(process, name), _ -> new HashMap<>());
      int size = map.size();
      if (json.isNull()) {
        nulled.add(name);
        map.keySet().forEach(key -> facts.add(subject + "[" + key + "] = null"));
        map.clear();
      } else if (json.isObject()) {
        typed("variable " + name, json);
        types.put("map " + name, true);
        for (var entry : json.properties()) {
          String key = entry.getKey();
          String value = entry.getValue().isNull() ? null : typed("in " + name, entry.getValue());
          if (!Objects.equals(value, value == null ? map.remove(key) : map.put(key, value))) {
            facts.add(subject + "[" + key + "] = " + value);
          }
        }
      } else {
        String value = typed("variable " + name, json);
        if (!value.equals(current.put(List.of(process, name), value))) {
          facts.add(subject + " = " + value);
        }
      }
      if (map.size() != size) {
        facts.add(subject + " to " + map.size() + " keys");
      }
    }
  }

  private String typed(String owner, JsonNode value) {
    Object type = types.computeIfAbsent(owner, _ -> value.getNodeType());
    require(type == value.getNodeType(), TYPE_CONFLICT);
    return value.isTextual() ? "'" + value.asText() + "'" : value.asText();
  }

  private void send(Set<String> processes) {
    var received = new HashSet<String>();
    events.forEach(event -> event.json.path("recv").forEach(id -> received.add(id.asText())));
    for (int event = 0; event < events.size(); event++) {
      for (JsonNode json : events.get(event).json.path("send")) {
        String id = json.get("id").asText();
        var message = new Message(messages.size(), event, json.get("to").asText());
        require(processes.contains(message.to), UNKNOWN_PROCESS);
        require(messages.putIfAbsent(id, message) == null, DUPLICATE_SEND);
        for (var field : json.path("data").properties()) {
          String value = typed("field " + field.getKey(), field.getValue());
          facts.add("message " + message.number + " has " + field.getKey() + " = " + value);
        }
        facts.add(
            events.get(event)
                + " sends message "
                + message.number
                + " to "
                + message.to
                + (received.contains(id) ? "" : ", lost"));
      }
    }
  }

  private void receive() {
    for (Event event : events) {
      for (JsonNode id : event.json.path("recv_again")) {
        Event earlier = receivers.get(id.asText());
        require(earlier != null && earlier.process.equals(event.process), UNMATCHED_RECEIVE);
        if (messages.get(id.asText()) instanceof Message message) {
          facts.add(event + " receives message " + message.number + " again");
        }
      }
      int receipt = 0;
      for (JsonNode id : event.json.path("recv")) {
        Message message = messages.get(id.asText());
        require(message != null, UNMATCHED_RECEIVE);
        require(receivers.put(id.asText(), event) == null, DUPLICATE_RECEIVE);
        if (message != null) {
          require(message.to.equals(event.process), WRONG_RECEIVER);
          facts.add(event + " receipt " + receipt++ + " is message " + message.number);
        }
      }
    }
  }

  /** Raises Lamport times until they hold still; in a cycle they never do. */
  private void order() {
    int[] times = new int[events.size()];
    for (boolean changed = true; changed && codes.isEmpty(); ) {
      changed = false;
      for (int event = 0; event < times.length; event++) {
        int time = events.get(event).number == 1 ? 1 : times[event - 1] + 1;
        for (JsonNode id : events.get(event).json.path("recv")) {
          time = Math.max(time, times[messages.get(id.asText()).sendEvent] + 1);
        }
        changed |= time != times[event];
        times[event] = time;
        require(time <= times.length, CAUSAL_CYCLE);
      }
    }
    var order = new ArrayList<Integer>();
    for (int event = 0; event < times.length; event++) {
      order.add(event);
    }
    order.sort(Comparator.comparing(event -> times[event]));
    for (int rank = 0; rank < times.length; rank++) {
      facts.add(events.get(order.get(rank)) + " has rank " + rank);
    }
  }

  private void require(boolean rule, Problem.Code otherwise) {
    if (!rule) {
      codes.add(otherwise);
    }
  }
}

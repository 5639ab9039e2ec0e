package io.cutcheck.verify.run;

import static io.cutcheck.verify.run.BadLogs.require;

import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One process's log, as read line by line and not yet linked to the others. */
final class ParsedLog {
  private static final Set<String> EVENT_KEYS =
      Set.of("seq", "recv", "recv_again", "send", "set", "label", "ts", "meta");

  record Send(String id, int state, int destinationCode) {}

  record Receive(String id, int state) {}

  /** Values in order of their places: states for a variable, this log's sends for a field. */
  record Column(IntArrayList places, LongArrayList values) implements Run.Assignments {
    Column() {
      this(new IntArrayList(), new LongArrayList());
    }

    void add(int place, long value) {
      places.add(place);
      values.add(value);
    }

    @Override
    public int size() {
      return places.size();
    }

    @Override
    public int state(int index) {
      return places.getInt(index);
    }

    @Override
    public long value(int index) {
      return values.getLong(index);
    }
  }

  final String file;
  final List<Send> sends = new ArrayList<>();
  final List<Receive> receives = new ArrayList<>();
  final Map<String, Column> variables = new HashMap<>();
  final Map<String, Column> fields = new HashMap<>();
  final List<Receive> duplicates = new ArrayList<>();
  final IntArrayList labels = new IntArrayList();
  final LoggedTimestamps timestamps = new LoggedTimestamps();
  int events;
  boolean ended;
  private final ValueCodes values;
  private final int process;
  private final Map<String, LoggedMap> maps;
  private boolean started;

  /** The maps are those of the whole run, whose logs must be read in the order of processes. */
  ParsedLog(String file, int process, ValueCodes values, Map<String, LoggedMap> maps) {
    this.process = process;
    this.maps = maps;
    this.file = file;
    this.values = values;
  }

  /** Takes the next line, in which a {@code ts} is the text of its number. */
  void add(JsonNode line) throws BadLogs {
    require(!ended, file, "a line follows the end");
    if (line.has("init")) {
      require(!started && line.size() == 1, file, "init is not alone on the first line");
      assign(line.get("init"), 0, false);
    } else if (line.has("end")) {
      require(
          line.size() == 1 && is(line.get("end"), events), file, "end is not the number of events");
      ended = true;
    } else {
      addEvent(line, ++events);
    }
    started = true;
  }

  static boolean is(JsonNode number, int expected) {
    return number.isInt() && number.intValue() == expected;
  }

  private void addEvent(JsonNode line, int number) throws BadLogs {
    for (Map.Entry<String, JsonNode> key : line.properties()) {
      require(EVENT_KEYS.contains(key.getKey()), file, "an event has an unknown key");
    }
    require(!line.has("seq") || is(line.get("seq"), number), file, "seq is not the event's number");
    for (JsonNode id : list(line.path("recv"))) {
      receives.add(new Receive(text(id), number));
    }
    for (JsonNode id : list(line.path("recv_again"))) {
      duplicates.add(new Receive(text(id), number));
    }
    labels.add(line.has("label") ? values.code(text(line.get("label"))) : 0);
    if (line.has("ts")) {
      timestamps.add(number - 1, line.get("ts").textValue());
    }
    for (JsonNode send : list(line.path("send"))) {
      assign(send.path("data"), sends.size(), true);
      sends.add(new Send(text(send.path("id")), number, values.code(text(send.path("to")))));
    }
    assign(line.path("set"), number, false);
  }

  private void assign(JsonNode object, int place, boolean isData) throws BadLogs {
    require(object.isMissingNode() || object.isObject(), file, "init, set or data is no object");
    for (Map.Entry<String, JsonNode> entry : object.properties()) {
      String name = entry.getKey();
      JsonNode value = entry.getValue();
      if (!isData && (value.isObject() || value.isNull())) {
        maps.computeIfAbsent(name, _ -> new LoggedMap(name, values))
            .patch(value, process, place, file);
      } else {
        (isData ? fields : variables)
            .computeIfAbsent(name, _ -> new Column())
            .add(
                place,
                values.of(name, value, isData ? values.fieldTypes : values.variableTypes, file));
      }
    }
  }

  private JsonNode list(JsonNode node) throws BadLogs {
    require(node.isMissingNode() || node.isArray(), file, "recv or send is no list");
    return node;
  }

  private String text(JsonNode node) throws BadLogs {
    require(node.isTextual(), file, "a label, a message's id or a destination is no string");
    return node.textValue();
  }
}

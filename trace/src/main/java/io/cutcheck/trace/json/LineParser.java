package io.cutcheck.trace.json;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.partial.ColumnBuilder;
import io.cutcheck.trace.partial.LineSink;
import io.cutcheck.trace.partial.MapBuilder;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.partial.ShapeStep;
import io.cutcheck.trace.partial.TypeConflicts;
import io.cutcheck.trace.text.DecimalNumber;
import io.cutcheck.trace.text.JsonCursor;
import io.cutcheck.trace.text.JsonString;
import io.cutcheck.trace.text.NameTable;
import io.cutcheck.trace.text.StringTable;

/**
 * The grammar of a log's line, in every legal spelling. It gives what it reads to a sink, and shows
 * it to {@link ShapeLearner}.
 */
public final class LineParser {
  enum Kind {
    INIT,
    EVENT,
    END
  }

  private static final ShapeStep.Meaning END_OF_EVENT =
      new ShapeStep.Meaning(ShapeStep.END_OF_EVENT, null, null, false, false);

  private final JsonCursor json = new JsonCursor();
  private final PartialTrace partial;
  private final LineSink sink;
  private final ShapeLearner shapes;
  private byte[] line;
  private long objects;
  private long declaredEvents;
  private int valuesToPass;
  private int valueStart;
  private int seen;
  private LogKey lineKey;
  private LogKey messageKey;

  /** A wrong type, seq or destination. It is thrown only if the rest of the line is well formed. */
  private BadLogException deferred;

  LineParser(PartialTrace partial, LineSink sink, ShapeLearner shapes) {
    this.sink = sink;
    this.partial = partial;
    this.shapes = shapes;
  }

  /** Reads a line that is not blank. Its first few values may be in the sink already. */
  Kind parse(byte[] bytes, int from, int valuesDone, boolean firstLine) {
    line = bytes;
    json.start(bytes, from);

    valuesToPass = valuesDone;
    deferred = null;
    seen = 0;
    for (boolean more = json.openObject("the line"); more; more = json.more('}')) {
      lineKey = LogKey.of(json.key(), LogKey.OF_LINE, seen);
      messageKey = lineKey;
      seen |= lineKey.bit();
      member();
    }
    json.endLine();
    Kind kind = isAlone(LogKey.INIT) ? Kind.INIT : isAlone(LogKey.END) ? Kind.END : Kind.EVENT;
    if (kind == Kind.INIT && !firstLine) {
      throw BadLogException.malformed("\"init\" must be the first line");
    }
    if (deferred != null) {
      throw deferred;
    }
    shapes.learn(END_OF_EVENT, next(), next(), 0);
    return kind;
  }

  /** Where the line after the one just parsed starts. */
  int next() {
    return json.position() + 1;
  }

  /** The number on the last {@code end} line. */
  long declaredEvents() {
    return declaredEvents;
  }

  private boolean isAlone(LogKey key) {
    if (key.isIn(seen) && seen != key.bit()) {
      throw BadLogException.malformed("\"" + key + "\" must be alone on its line");
    }
    return seen == key.bit();
  }

  private void member() {
    startValue();
    switch (lineKey) {
      case INIT -> {
        shapes.stop();
        values(partial.variables, "\"init\"");
      }
      case END -> {
        shapes.stop();
        declaredEvents = json.integer("\"end\"");
      }
      case SET -> values(partial.variables, "\"set\"");
      case SEQ -> sequenceNumber();
      case RECV -> receipts(ShapeStep.RECV, "\"recv\"");
      case RECV_AGAIN -> receipts(ShapeStep.RECV_AGAIN, "\"recv_again\"");
      case SEND -> {
        for (boolean more = json.openArray("\"send\""); more; more = json.more(']')) {
          message();
        }
      }
      case LABEL -> {
        JsonString label = json.string("\"label\"");
        if (endValue(ShapeStep.LABEL) && label.length > 0) {
          sink.addText(ShapeStep.LABEL, label);
        }
      }
      case TS -> {
        DecimalNumber ts = json.decimal("\"ts\"");
        if (endValue(ShapeStep.TS)) {
          sink.timestamp(ts, line, valueStart, json.position());
        }
      }
      default -> {
        json.skipValue();
        if (endValue(ShapeStep.META)) {
          sink.meta(line, valueStart, json.position());
        }
      }
    }
  }

  private void sequenceNumber() {
    long seq = json.integer("\"seq\"");
    if (seq != partial.number() && deferred == null) {
      defer(
          new BadLogException(
              Problem.Code.SEQUENCE_GAP,
              "\"seq\" is " + seq + ", but this is event " + partial.number() + " of its log"));
    }
    endValue(ShapeStep.SEQ);
  }

  private void receipts(int role, String what) {
    for (boolean more = json.openArray(what); more; more = json.more(']')) {
      id(role);
    }
  }

  private void id(int role) {
    startValue();
    JsonString id = json.string("a message's id");
    if (id.length == 0) {
      throw BadLogException.malformed("a message's id must not be empty");
    }
    if (endValue(role)) {
      sink.addText(role, id);
    }
  }

  private void message() {
    for (boolean more = json.openObject("a message"); more; more = json.more('}')) {
      messageKey = LogKey.of(json.key(), LogKey.OF_MESSAGE, seen);
      seen |= messageKey.bit();
      switch (messageKey) {
        case ID -> id(ShapeStep.ID);
        case TO -> destination();
        default -> values(partial.fields, "\"data\"");
      }
    }
    if (!LogKey.ID.isIn(seen) || !LogKey.TO.isIn(seen)) {
      throw BadLogException.malformed("a message needs both \"id\" and \"to\"");
    }
    seen &= LogKey.OF_LINE;
  }

  private void destination() {
    startValue();
    JsonString name = json.string("\"to\"");
    int process = partial.processes.find(name);
    if (process == StringTable.ABSENT && deferred == null) {
      defer(BadLogException.unknownProcess(name));
    }
    if (endValue(ShapeStep.TO)) {
      sink.address(process);
    }
  }

  private void values(NameTable<ColumnBuilder> columns, String what) {
    objects++;
    for (boolean more = json.openObject(what); more; more = json.more('}')) {
      JsonString name = json.key();
      startValue();
      if (columns == partial.variables && (json.peek() == '{' || json.takeNull())) {
        patch(name, json.position() > valueStart);
        continue;
      }
      ValueType type = json.typeOfNext();
      ColumnBuilder column = column(columns, name, type);
      long value = value(type);
      if (endValue(ShapeStep.valueOf(type), column, null)) {
        boolean isField = columns == partial.fields;
        sink.assign(column, isField ? sink.message(LogKey.TO.isIn(seen)) : state(), isField, value);
      }
    }
  }

  /** The state that the line makes. */
  private int state() {
    return partial.state(lineKey == LogKey.INIT ? 0 : partial.number());
  }

  private long value(ValueType type) {
    return switch (type) {
      case INTEGER -> json.integer("a value");
      case BOOLEAN -> json.truth() ? 1 : 0;
      case STRING -> sink.codeOf(json.string("a value"));
    };
  }

  private void patch(JsonString name, boolean isNull) {
    MapBuilder map = partial.map(name);
    ColumnBuilder plain = partial.variables.find(name);
    if (map.values.lastObject == objects || plain != null && plain.lastObject == objects) {
      throw BadLogException.repeatedKey(map.values.name);
    }
    map.values.lastObject = objects;
    map.noteOwner();
    if (isNull) {
      map.firstNull = map.firstNull == null ? partial.line() : map.firstNull;
      if (endFixedText(ShapeStep.CLEAR_MAP, map)) {
        sink.clear(map, state());
      }
      return;
    }
    map.firstObject = map.firstObject == null ? partial.line() : map.firstObject;
    if (deferred == null) {
      defer(TypeConflicts.ofPatch(plain));
    }
    if (!json.openObject("a map")) {
      if (endFixedText(ShapeStep.EMPTY_PATCH, map)) {
        sink.emptyPatch(map);
      }
      return;
    }
    entry(map, ShapeStep.FIRST_KEY);
    while (json.more('}')) {
      entry(map, ShapeStep.NEXT_KEY);
    }
  }

  private void entry(MapBuilder map, int role) {
    startValue();
    JsonString text = json.string("a key");
    int key = partial.keyOf(text, role == ShapeStep.FIRST_KEY);
    if (key < 0) {
      throw BadLogException.repeatedKey(text.toString());
    }
    endValue(role, map.values, map);
    json.colon();
    if (json.takeNull()) {
      if (endFixedText(ShapeStep.REMOVE_KEY, map)) {
        sink.remove(map, state(), key);
      }
      return;
    }
    startValue();
    ValueType type = json.typeOfNext();
    if (map.values.type == null) {
      map.values.declare(type, partial.line());
    } else if (deferred == null) {
      defer(TypeConflicts.ofPut(map, type));
    }
    long value = value(type);
    if (endValue(ShapeStep.valueOf(type), map.values, map)) {
      sink.put(map, state(), key, value);
    }
  }

  private ColumnBuilder column(NameTable<ColumnBuilder> columns, JsonString name, ValueType type) {
    ColumnBuilder column = partial.column(columns, name);
    if (column.type == null) {
      column.declare(type, partial.line());
    }
    MapBuilder map = columns == partial.fields ? null : partial.maps.find(name);
    if (column.lastObject == objects || map != null && map.values.lastObject == objects) {
      throw BadLogException.repeatedKey(column.name);
    }
    column.lastObject = objects;
    if (deferred == null) {
      defer(TypeConflicts.ofValue(column, columns == partial.fields, type, map));
    }
    return column;
  }

  private void startValue() {
    json.peek();
    valueStart = json.position();
  }

  private boolean endValue(int value) {
    return endValue(value, null, null);
  }

  private boolean endFixedText(int value, MapBuilder map) {
    valueStart = json.position();
    return endValue(value, map.values, map);
  }

  /** Tells whether the value has yet to go to the sink, which gets none after a fault. */
  private boolean endValue(int value, ColumnBuilder column, MapBuilder map) {
    // The parser's state is the keys seen, the line's current key and the message's.
    int state = seen << 8 | lineKey.ordinal() << 4 | messageKey.ordinal();
    var meaning =
        new ShapeStep.Meaning(value, column, map, lineKey == LogKey.SEND, LogKey.TO.isIn(seen));
    shapes.learn(meaning, valueStart, json.position(), state);
    return --valuesToPass < 0 && deferred == null;
  }

  private void defer(BadLogException fault) {
    if (fault != null) {
      deferred = fault;
      shapes.stop();
    }
  }
}

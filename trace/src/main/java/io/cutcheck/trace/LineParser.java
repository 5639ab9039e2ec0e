package io.cutcheck.trace;

import java.util.Locale;

/**
 * The grammar of a log's line, in every legal spelling. It adds what it reads to the draft, and
 * shows it to {@link Shapes}.
 */
final class LineParser {
  enum Kind {
    INIT,
    EVENT,
    END
  }

  /** A state is the keys seen, the line's current key and the message's current key. */
  static final int STATE_BITS = 13 + 4 + 4;

  private final JsonCursor json = new JsonCursor();
  private final Draft draft;
  private final Shapes shapes;
  private long objects;
  private long declaredEvents;
  private int valuesToPass;
  private int valueStart;
  private int seen;
  private Key lineKey;
  private Key messageKey;

  /** A fault of meaning waits for the end of the line: if that is not JSON, it has no meaning. */
  private Fault deferred;

  LineParser(Draft draft, Shapes shapes) {
    this.draft = draft;
    this.shapes = shapes;
  }

  /** Reads a line that is not blank. Its first few values may be in the draft already. */
  Kind parse(byte[] bytes, int from, int valuesDone, boolean firstLine) {
    json.start(bytes, from);

    valuesToPass = valuesDone;
    deferred = null;
    seen = 0;
    for (boolean more = json.openObject("the line"); more; more = json.more('}')) {
      lineKey = Key.of(json.key(), Key.OF_LINE, seen);
      messageKey = lineKey;
      seen |= lineKey.bit();
      member();
    }
    json.endLine();
    Kind kind = isAlone(Key.INIT) ? Kind.INIT : isAlone(Key.END) ? Kind.END : Kind.EVENT;
    if (kind == Kind.INIT && !firstLine) {
      throw Fault.malformed("\"init\" must be the first line");
    }
    if (deferred != null) {
      throw deferred;
    }
    shapes.learn(Step.END_OF_EVENT, null, next(), next(), 0, false, false);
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

  private boolean isAlone(Key key) {
    if (key.isIn(seen) && seen != key.bit()) {
      throw Fault.malformed("\"" + key + "\" must be alone on its line");
    }
    return seen == key.bit();
  }

  private void member() {
    startValue();
    switch (lineKey) {
      case INIT -> {
        shapes.stop();
        values(draft.variables, "\"init\"");
      }
      case END -> {
        shapes.stop();
        declaredEvents = json.integer("\"end\"");
      }
      case SET -> values(draft.variables, "\"set\"");
      case SEQ -> sequenceNumber();
      case RECV -> receipts(Step.RECV, "\"recv\"");
      case RECV_AGAIN -> receipts(Step.RECV_AGAIN, "\"recv_again\"");
      case SEND -> {
        for (boolean more = json.openArray("\"send\""); more; more = json.more(']')) {
          message();
        }
      }
      case LABEL -> {
        JsonText label = json.string("\"label\"");
        if (endValue(Step.LABEL)) {
          draft.label(label);
        }
      }
      case TS -> {
        DecimalNumber ts = json.decimal("\"ts\"");
        if (endValue(Step.TS)) {
          draft.timestamps.add(draft.event(), ts);
        }
      }
      default -> {
        json.skipValue();
        endValue(Step.META);
      }
    }
  }

  private void sequenceNumber() {
    long seq = json.integer("\"seq\"");
    if (seq != draft.number() && deferred == null) {
      defer(
          Problem.Code.SEQUENCE_GAP,
          "\"seq\" is " + seq + ", but this is event " + draft.number() + " of its log");
    }
    endValue(Step.SEQ);
  }

  private void receipts(int role, String what) {
    for (boolean more = json.openArray(what); more; more = json.more(']')) {
      id(role);
    }
  }

  private void id(int role) {
    startValue();
    JsonText id = json.string("a message's id");
    if (id.length == 0) {
      throw Fault.malformed("a message's id must not be empty");
    }
    if (endValue(role)) {
      draft.mention(role, Key.TO.isIn(seen), id);
    }
  }

  private void message() {
    for (boolean more = json.openObject("a message"); more; more = json.more('}')) {
      messageKey = Key.of(json.key(), Key.OF_MESSAGE, seen);
      seen |= messageKey.bit();
      switch (messageKey) {
        case ID -> id(Step.ID);
        case TO -> destination();
        default -> values(draft.fields, "\"data\"");
      }
    }
    if (!Key.ID.isIn(seen) || !Key.TO.isIn(seen)) {
      throw Fault.malformed("a message needs both \"id\" and \"to\"");
    }
    seen &= Key.OF_LINE;
  }

  private void destination() {
    startValue();
    JsonText name = json.string("\"to\"");
    int process = draft.processes.find(name);
    if (process == TextTable.ABSENT && deferred == null) {
      defer(Problem.Code.UNKNOWN_PROCESS, "sends to " + name.quoted() + ", which has no log");
    }
    if (endValue(Step.TO)) {
      draft.address(process);
    }
  }

  private void values(Columns columns, String what) {
    objects++;
    boolean first = true;
    for (boolean more = json.openObject(what); more; more = json.more('}')) {
      JsonText name = json.key();
      startValue();
      if (columns == draft.variables && (json.peek() == '{' || json.takeNull())) {
        patch(name, json.position() > valueStart);
        continue;
      }
      ValueType type = json.typeOfNext();
      Column column = column(columns, name, type);
      long value = value(type);
      if (lineKey == Key.INIT) {
        draft.initialise(column, value);
      } else if (endValue(Step.valueOf(type), column, !first)) {
        draft.set(column, Key.TO.isIn(seen), value);
      }
      first = false;
    }
  }

  private long value(ValueType type) {
    return switch (type) {
      case INTEGER -> json.integer("a value");
      case BOOLEAN -> json.truth() ? 1 : 0;
      case STRING -> draft.codeOf(json.string("a value"));
    };
  }

  private void patch(JsonText name, boolean isNull) {
    shapes.stop();
    MapColumn map = draft.map(name);
    Column plain = draft.variables.find(name);
    if (map.lastObject == objects || plain != null && plain.lastObject == objects) {
      throw Fault.repeatedKey(map.name);
    }
    map.lastObject = objects;
    int state = lineKey == Key.INIT ? 0 : draft.number();
    if (isNull) {
      map.firstNull = map.firstNull == null ? draft.sourceLine() : map.firstNull;
      map.clear(state);
      return;
    }
    map.firstObject = map.firstObject == null ? draft.sourceLine() : map.firstObject;
    if (plain != null) {
      conflict("the variable", map.name, "a map", a(plain.type), plain.firstValue);
    }
    for (boolean more = json.openObject("a map"); more; more = json.more('}')) {
      int key = map.key(json.key());
      if (json.takeNull()) {
        map.remove(state, key);
        continue;
      }
      ValueType type = json.typeOfNext();
      if (map.type == null) {
        map.type = type;
        map.firstValue = draft.sourceLine();
      } else if (map.type != type) {
        conflict("a value of the map", map.name, a(type), a(map.type), map.firstValue);
      }
      map.put(state, key, value(type));
    }
  }

  private Column column(Columns columns, JsonText name, ValueType type) {
    Column column = columns.find(name);
    if (column == null) {
      column = columns.add(name, type, draft.sourceLine());
    }
    MapColumn map = column.isField ? null : draft.findMap(name);
    if (column.lastObject == objects || map != null && map.lastObject == objects) {
      throw Fault.repeatedKey(column.name);
    }
    column.lastObject = objects;
    if (map != null && map.firstObject != null) {
      conflict("the variable", column.name, a(type), "a map", map.firstObject);
    } else if (column.type != type) {
      String kind = column.isField ? "the field" : "the variable";
      conflict(kind, column.name, a(type), a(column.type), column.firstValue);
    }
    return column;
  }

  private void conflict(String kind, String name, String here, String there, SourceLine where) {
    if (deferred == null) {
      defer(
          Problem.Code.TYPE_CONFLICT,
          "%s %s is %s here, but %s at %s".formatted(kind, Fault.quote(name), here, there, where));
    }
  }

  private static String a(ValueType type) {
    return (type == ValueType.INTEGER ? "an " : "a ") + type.name().toLowerCase(Locale.ROOT);
  }

  private void startValue() {
    json.peek();
    valueStart = json.position();
  }

  private boolean endValue(int value) {
    return endValue(value, null, false);
  }

  /** Tells whether the value has yet to be added to the draft. */
  private boolean endValue(int value, Column column, boolean inSameObject) {
    int state = seen << 8 | lineKey.ordinal() << 4 | messageKey.ordinal();
    shapes.learn(
        value, column, valueStart, json.position(), state, Key.TO.isIn(seen), inSameObject);
    return --valuesToPass < 0;
  }

  private void defer(Problem.Code code, String message) {
    deferred = new Fault(code, message);
    shapes.stop();
  }
}

package io.cutcheck.trace;

import java.util.List;
import java.util.Locale;

/** The grammar of a log's line, in every legal spelling. It adds what it reads to the draft. */
final class LineParser {
  enum Kind {
    BLANK,
    INIT,
    EVENT,
    END
  }

  private enum Key {
    INIT,
    END,
    SEQ,
    RECV,
    RECV_AGAIN,
    SEND,
    SET,
    LABEL,
    TS,
    META,
    ID,
    TO,
    DATA;

    int bit() {
      return 1 << ordinal();
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private static final List<Key> KEYS = List.of(Key.values());
  private static final TextTable KEY_NAMES =
      TextTable.of(KEYS.stream().map(Key::toString).toList());
  private static final int MESSAGE_KEYS = Key.ID.bit() | Key.TO.bit() | Key.DATA.bit();
  private static final int LINE_KEYS = Key.ID.bit() - 1;

  private final JsonCursor json = new JsonCursor();
  private final Draft draft;
  private String file;
  private long line;
  private long objects;
  private int seen;
  private long declaredEvents;
  private int next;

  /** A fault of meaning waits for the end of the line: if that is not JSON, it has no meaning. */
  private Fault deferred;

  LineParser(Draft draft) {
    this.draft = draft;
  }

  Kind parse(byte[] bytes, int from, String fileName, long lineNumber) {
    json.start(bytes, from);
    if (json.peek() == '\n') {
      next = json.endLine();
      return Kind.BLANK;
    }
    file = fileName;
    line = lineNumber;
    deferred = null;
    seen = 0;
    for (boolean more = json.openObject("the line"); more; more = json.more('}')) {
      Key key = key(LINE_KEYS, seen);
      seen |= key.bit();
      member(key);
    }
    next = json.endLine();
    Kind kind = isAlone(Key.INIT) ? Kind.INIT : isAlone(Key.END) ? Kind.END : Kind.EVENT;
    if (deferred != null) {
      throw deferred;
    }
    return kind;
  }

  /** Where the next line starts. */
  int next() {
    return next;
  }

  /** The number on the last {@code end} line. */
  long declaredEvents() {
    return declaredEvents;
  }

  private boolean isAlone(Key key) {
    if ((seen & key.bit()) != 0 && seen != key.bit()) {
      throw Fault.malformed("\"" + key + "\" must be alone on its line");
    }
    return seen == key.bit();
  }

  private Key key(int allowed, int before) {
    JsonText name = json.key();
    int number = KEY_NAMES.find(name);
    if (number == TextTable.ABSENT || (allowed & 1 << number) == 0) {
      List<Key> known = KEYS.stream().filter(key -> (allowed & key.bit()) != 0).toList();
      throw Fault.malformed("unknown key " + name.quoted() + "; the keys here are " + known);
    }
    if ((before & 1 << number) != 0) {
      throw Fault.malformed("the key " + name.quoted() + " is repeated");
    }
    return KEYS.get(number);
  }

  private void member(Key key) {
    switch (key) {
      case INIT -> values(draft.variables, "\"init\"", 0);
      case SET -> values(draft.variables, "\"set\"", draft.number());
      case END -> declaredEvents = json.integer("\"end\"");
      case SEQ -> sequenceNumber();
      case RECV, RECV_AGAIN -> receipts(key == Key.RECV);
      case SEND -> sends();
      case LABEL -> json.string("\"label\"");
      case TS -> json.skipNumber("\"ts\"");
      default -> json.skipValue();
    }
  }

  private void sequenceNumber() {
    long seq = json.integer("\"seq\"");
    if (seq != draft.number()) {
      defer(
          Problem.Code.SEQUENCE_GAP,
          "\"seq\" is " + seq + ", but this is event " + draft.number() + " of its log");
    }
  }

  private void receipts(boolean first) {
    for (boolean more = json.openArray(first ? "\"recv\"" : "\"recv_again\"");
        more;
        more = json.more(']')) {
      JsonText id = id();
      if (first) {
        draft.receive(id.bytes, id.from, id.length);
      } else {
        draft.receiveAgain(id.bytes, id.from, id.length);
      }
    }
  }

  private JsonText id() {
    JsonText id = json.string("a message's id");
    if (id.length == 0) {
      throw Fault.malformed("a message's id must not be empty");
    }
    return id;
  }

  private void sends() {
    for (boolean more = json.openArray("\"send\""); more; more = json.more(']')) {
      message();
    }
  }

  private void message() {
    int keys = 0;
    int destination = 0;
    for (boolean more = json.openObject("a message"); more; more = json.more('}')) {
      Key key = key(MESSAGE_KEYS, keys);
      keys |= key.bit();
      if (key == Key.ID) {
        JsonText id = id();
        draft.nameMessage(id.bytes, id.from, id.length);
      } else if (key == Key.TO) {
        destination = destination();
      } else {
        values(draft.fields, "\"data\"", 0);
      }
    }
    if ((keys | Key.DATA.bit()) != MESSAGE_KEYS) {
      throw Fault.malformed("a message needs both \"id\" and \"to\"");
    }
    draft.endMessage(destination);
  }

  private int destination() {
    JsonText name = json.string("\"to\"");
    int process = draft.processes.find(name);
    if (process == TextTable.ABSENT && deferred == null) {
      defer(Problem.Code.UNKNOWN_PROCESS, "sends to " + name.quoted() + ", which has no log");
    }
    return process;
  }

  private void values(Columns columns, String what, int state) {
    objects++;
    for (boolean more = json.openObject(what); more; more = json.more('}')) {
      JsonText name = json.key();
      ValueType type = typeOfNext();
      Column column = column(columns, name, type);
      long value = value(type);
      if (columns == draft.fields) {
        draft.setField(column, value);
      } else {
        draft.assign(column, state, value);
      }
    }
  }

  private ValueType typeOfNext() {
    return switch (json.peek()) {
      case '"' -> ValueType.STRING;
      case 't', 'f' -> ValueType.BOOLEAN;
      default -> {
        if (!json.atNumber()) {
          throw json.expected("an integer, a boolean or a string");
        }
        yield ValueType.INTEGER;
      }
    };
  }

  private Column column(Columns columns, JsonText name, ValueType type) {
    Column column = columns.find(name);
    if (column == null) {
      column = columns.add(name, type, file + ":" + line);
    }
    if (column.lastObject == objects) {
      throw Fault.malformed("the key " + name.quoted() + " is repeated");
    }
    column.lastObject = objects;
    if (column.type != type && deferred == null) {
      defer(
          Problem.Code.TYPE_CONFLICT,
          "the %s %s is %s here, but %s at %s"
              .formatted(columns.kind, name.quoted(), a(type), a(column.type), column.origin));
    }
    return column;
  }

  private long value(ValueType type) {
    if (type == ValueType.INTEGER) {
      return json.integer("a value");
    }
    if (type == ValueType.STRING) {
      JsonText text = json.string("a value");
      return draft.codeOf(text.bytes, text.from, text.length);
    }
    if (json.takeWord("true")) {
      return 1;
    }
    if (json.takeWord("false")) {
      return 0;
    }
    throw json.expected("true or false");
  }

  private static String a(ValueType type) {
    return (type == ValueType.INTEGER ? "an " : "a ") + type.name().toLowerCase(Locale.ROOT);
  }

  private void defer(Problem.Code code, String message) {
    if (deferred == null) {
      deferred = new Fault(code, message);
    }
  }
}

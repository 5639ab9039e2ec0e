package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A run's columns while its logs are parsed, in process order. Messages are not yet linked. */
final class Draft {
  final TextTable processes;
  final Columns variables;
  final Columns fields;
  final TextTable strings = TextTable.of(List.of(""));
  final List<MapColumn> maps = new ArrayList<>();
  final TimestampColumn timestamps;
  final MessageIds ids;
  final Places.Builder places = new Places.Builder();

  /** For each message, its send event and its destination. */
  final LongBlocks routes = new LongBlocks();

  // A mention's payload has its event in the high half, and its message or slot in the low half.
  final IdList sends = new IdList();
  final IdList receipts = new IdList();
  final IdList repeats = new IdList();

  private final TextTable mapNames = new TextTable();

  /** Events with their labels. */
  private final LongBlocks labels = new LongBlocks();

  private final MemoryAccount memory;
  private final int eventLimit;
  private final int[] firstEvent;
  private int process = -1;
  private int eventCount;
  private int messageCount;
  private int receiptCount;
  private int repeatCount;
  private int number;
  private String file;
  private long otherLines;

  Draft(List<String> processNames, Limits limits) {
    memory = new MemoryAccount(limits.memoryBytes());
    eventLimit = limits.events();
    processes = TextTable.of(processNames);
    variables = new Columns(processNames.size(), memory);
    fields = new Columns(0, memory);
    timestamps = new TimestampColumn(memory);
    ids = new MessageIds(memory);
    firstEvent = new int[processNames.size() + 1];
  }

  void startProcess(String logFile) {
    firstEvent[++process] = eventCount;
    file = logFile;
    number = 1;
    otherLines = 0;
    places.add(eventCount, 1);
  }

  /** The number, in its log, of the event that is being read. */
  int number() {
    return number;
  }

  /** The event that is being read, in the numbering of the whole run. */
  int event() {
    return eventCount;
  }

  SourceLine sourceLine() {
    return new SourceLine(file, line());
  }

  /** The line that is being read. */
  long line() {
    return number + otherLines;
  }

  /** Passes lines that are no events. */
  void skipLines(int count) {
    otherLines += count;
    places.add(eventCount, line());
  }

  void endEvent() {
    if (eventCount == eventLimit) {
      throw Fault.tooLarge("too many events", "on a run's events", eventLimit);
    }
    memory.spend(MemoryAccount.EVENT);
    eventCount++;
    number++;
  }

  void initialise(Column variable, long value) {
    memory.spend(MemoryAccount.VALUE);
    variable.add(process, 0, value);
  }

  /** Sets a variable, or a field of the message that is being read. */
  void set(Column column, boolean addressed, long value) {
    if (column.isField) {
      memory.spend(MemoryAccount.VALUE);
      column.add(0, message(addressed), value);
    } else if (!column.has(process, value)) {
      memory.spend(MemoryAccount.VALUE);
      column.add(process, number, value);
    }
  }

  void label(JsonText text) {
    labels.add(eventCount, codeOf(text));
  }

  /** Null for a name that has not stood with an object or {@code null} yet. */
  MapColumn findMap(JsonText name) {
    int found = mapNames.find(name);
    return found == TextTable.ABSENT ? null : maps.get(found);
  }

  /** The map of this name, ready for the current process's changes. */
  MapColumn map(JsonText name) {
    MapColumn map = findMap(name);
    if (map == null) {
      memory.spend(
          2 * MemoryAccount.NAME
              + 4L * processes.size()
              + (long) MemoryAccount.TEXT_BYTE * name.length);
      mapNames.add(name.bytes, name.from, name.length);
      map = new MapColumn(name.toString(), processes.size(), memory);
      maps.add(map);
    }
    map.moveTo(process);
    return map;
  }

  Labels labels(Events events) {
    var codes = new PackedLongs(eventCount, 0, labels.size() == 0 ? 0 : strings.size());
    var occurring = new BitSet();
    occurring.set(0, labels.size() < eventCount);
    for (long pair : labels.drain()) {
      codes.set((int) (pair >>> 32), (int) pair);
      occurring.set((int) pair);
    }
    return new Labels(events, codes, occurring);
  }

  /** A message is counted when its destination is read, which may be before its other keys. */
  void address(int destination) {
    routes.add(eventCount, destination);
    messageCount++;
  }

  private int message(boolean addressed) {
    return addressed ? messageCount - 1 : messageCount;
  }

  /** The role is {@link Step#ID}, {@link Step#RECV} or {@link Step#RECV_AGAIN}. */
  void mention(int role, boolean addressed, JsonText id) {
    IdList list = role == Step.ID ? sends : role == Step.RECV ? receipts : repeats;
    int index =
        role == Step.ID ? message(addressed) : role == Step.RECV ? receiptCount++ : repeatCount++;
    ids.mention(list, id.bytes, id.from, id.length, (long) eventCount << 32 | index);
  }

  int codeOf(JsonText text) {
    int code = strings.find(text);
    return code == TextTable.ABSENT ? addString(text) : code;
  }

  private int addString(JsonText text) {
    memory.spend(MemoryAccount.STRING + (long) MemoryAccount.TEXT_BYTE * text.length);
    return strings.add(text.bytes, text.from, text.length);
  }

  int receiptCount() {
    return receiptCount;
  }

  Events events() {
    firstEvent[process + 1] = eventCount;
    return new Events(firstEvent);
  }
}

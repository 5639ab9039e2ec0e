package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A run's columns while its logs are parsed, in process order. Messages are not yet linked. */
final class PartialTrace {
  final StringTable processes;
  final ColumnTable variables;
  final ColumnTable fields;
  final StringTable strings = StringTable.of(List.of(""));
  final List<MapBuilder> maps = new ArrayList<>();
  final TimestampsBuilder timestamps;
  final MessageIds ids;
  final LineNumbers.Builder lineNumbers = new LineNumbers.Builder();

  /** For each message, its send event and its destination. */
  final LongBlockList routes = new LongBlockList();

  // A mention's payload has its event in the high half, and its message or slot in the low half.
  final IdPartitions sends = new IdPartitions();
  final IdPartitions receipts = new IdPartitions();
  final IdPartitions repeats = new IdPartitions();

  private final StringTable mapNames = new StringTable();

  /** Events with their labels. */
  private final LongBlockList labels = new LongBlockList();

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

  PartialTrace(List<String> processNames, Limits limits) {
    memory = new MemoryAccount(limits.memoryBytes());
    eventLimit = limits.events();
    processes = StringTable.of(processNames);
    variables = new ColumnTable(processNames.size(), memory);
    fields = new ColumnTable(0, memory);
    timestamps = new TimestampsBuilder(memory);
    ids = new MessageIds(memory);
    firstEvent = new int[processNames.size() + 1];
  }

  void startProcess(String logFile) {
    firstEvent[++process] = eventCount;
    file = logFile;
    number = 1;
    otherLines = 0;
    lineNumbers.add(eventCount, 1);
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
    lineNumbers.add(eventCount, line());
  }

  void endEvent() {
    if (eventCount == eventLimit) {
      throw BadLogException.tooLarge("too many events", "on a run's events", eventLimit);
    }
    memory.spend(MemoryAccount.EVENT);
    eventCount++;
    number++;
  }

  void initialise(ColumnBuilder variable, long value) {
    memory.spend(MemoryAccount.VALUE);
    variable.add(process, 0, value);
  }

  /** Sets a variable, or a field of the message that is being read. */
  void set(ColumnBuilder column, boolean addressed, long value) {
    if (column.isField) {
      memory.spend(MemoryAccount.VALUE);
      column.add(0, message(addressed), value);
    } else if (!column.has(process, value)) {
      memory.spend(MemoryAccount.VALUE);
      column.add(process, number, value);
    }
  }

  void label(JsonString text) {
    labels.add(eventCount, codeOf(text));
  }

  /** Null for a name that has not stood with an object or {@code null} yet. */
  MapBuilder findMap(JsonString name) {
    int found = mapNames.find(name);
    return found == StringTable.ABSENT ? null : maps.get(found);
  }

  /** The map of this name, ready for the current process's changes. */
  MapBuilder map(JsonString name) {
    MapBuilder map = findMap(name);
    if (map == null) {
      memory.spend(
          2 * MemoryAccount.NAME
              + 4L * processes.size()
              + (long) MemoryAccount.TEXT_BYTE * name.length);
      mapNames.add(name.bytes, name.from, name.length);
      map = new MapBuilder(name.toString(), processes.size(), memory);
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

  /** The role is {@link ShapeStep#ID}, {@link ShapeStep#RECV} or {@link ShapeStep#RECV_AGAIN}. */
  void mention(int role, boolean addressed, JsonString id) {
    IdPartitions list = role == ShapeStep.ID ? sends : role == ShapeStep.RECV ? receipts : repeats;
    int index =
        role == ShapeStep.ID
            ? message(addressed)
            : role == ShapeStep.RECV ? receiptCount++ : repeatCount++;
    ids.mention(list, id.bytes, id.from, id.length, (long) eventCount << 32 | index);
  }

  int codeOf(JsonString text) {
    int code = strings.find(text);
    return code == StringTable.ABSENT ? addString(text) : code;
  }

  private int addString(JsonString text) {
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

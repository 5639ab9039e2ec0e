package io.cutcheck.trace;

import java.util.List;

/**
 * What one thread has parsed from the logs of some consecutive processes. Its processes, events,
 * messages and strings are numbered from 0, and its messages are not linked yet. {@link
 * TraceAssembler} joins the partial traces of a run.
 */
final class PartialTrace {
  private final SlabAllocator allocator = new SlabAllocator();

  /** The names of all the run's processes. */
  final StringTable processes;

  /** The number in the whole run of this part's first process. */
  final int firstProcess;

  final int[] eventsByProcess;
  final NameTable<ColumnBuilder> variables = new NameTable<>();
  final NameTable<ColumnBuilder> fields = new NameTable<>();
  final NameTable<MapBuilder> maps = new NameTable<>();
  final StringTable strings = StringTable.of(List.of(""));
  final LineNumbers.Builder lineNumbers = new LineNumbers.Builder(allocator);
  final TimestampsBuilder timestamps;

  /** Events with the codes of their labels. */
  final EntryBuffer labels = new EntryBuffer(allocator);

  /** For each message, its send event and its destination. */
  final EntryBuffer routes = new EntryBuffer(allocator);

  final IdPartitions sentIds = new IdPartitions(allocator);
  final Deliveries receipts = new Deliveries(allocator);
  final Deliveries redeliveries = new Deliveries(allocator);

  /** The ids in {@code recv}, or those in {@code recv_again}, and the event of each. */
  record Deliveries(IdPartitions ids, EntryBuffer events) {
    Deliveries(SlabAllocator allocator) {
      this(new IdPartitions(allocator), new EntryBuffer(allocator));
    }
  }

  private final MemoryAccount memory;
  private final int eventLimit;
  private int process = -1;
  private int eventCount;
  private int number;
  private String file;
  private long otherLines;

  PartialTrace(
      StringTable processes,
      int firstProcess,
      int processCount,
      int eventLimit,
      MemoryAccount memory) {
    this.processes = processes;
    this.firstProcess = firstProcess;
    this.eventsByProcess = new int[processCount];
    this.eventLimit = eventLimit;
    this.memory = memory;
    this.timestamps = new TimestampsBuilder(memory, allocator);
  }

  void startProcess(String logFile) {
    process++;
    file = logFile;
    number = 1;
    otherLines = 0;
    lineNumbers.add(eventCount, 1);
  }

  /** The number, in its log, of the event that is being read. */
  int number() {
    return number;
  }

  /** The event that is being read, which is also how many have been. */
  int event() {
    return eventCount;
  }

  /** The line that is being read. */
  long line() {
    return number + otherLines;
  }

  SourceLine sourceLine() {
    return new SourceLine(file, line());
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
    eventsByProcess[process] = number++;
  }

  ColumnBuilder addColumn(NameTable<ColumnBuilder> columns, JsonString name, ValueType type) {
    boolean isField = columns == fields;
    payForName(name, isField ? 0 : processes.size());
    int processCount = isField ? 0 : eventsByProcess.length;
    return columns.add(
        name,
        new ColumnBuilder(
            columns.all().size(), name.toString(), type, processCount, sourceLine(), allocator));
  }

  /** The map of this name, which is added if the name is new. */
  MapBuilder map(JsonString name) {
    MapBuilder map = maps.find(name);
    if (map != null) {
      return map;
    }
    memory.spend(2 * MemoryAccount.NAME);
    payForName(name, processes.size());
    int processCount = eventsByProcess.length;
    return maps.add(
        name, new MapBuilder(maps.all().size(), name.toString(), processCount, memory, allocator));
  }

  private void payForName(JsonString name, int processCount) {
    memory.spend(
        MemoryAccount.NAME + 8L * processCount + (long) MemoryAccount.TEXT_BYTE * name.length);
  }

  void startPatch(MapBuilder map, int state) {
    map.startPatch(process, state);
  }

  void assign(ColumnBuilder variable, int state, long value) {
    if (variable.assign(process, state, value)) {
      memory.spend(MemoryAccount.VALUE);
    }
  }

  void setField(ColumnBuilder field, int message, long value) {
    memory.spend(MemoryAccount.VALUE);
    field.entries.add(message, value);
  }

  /** The message that is being read. It is counted at its {@code to}, which may be any key. */
  int message(boolean addressed) {
    return addressed ? routes.size() - 1 : routes.size();
  }

  void address(int destination) {
    routes.add(eventCount, destination);
  }

  void send(JsonString id) {
    memory.spend(MemoryAccount.MESSAGE_END + id.length);
    sentIds.add(id);
  }

  void deliver(Deliveries deliveries, JsonString id) {
    memory.spend(MemoryAccount.MESSAGE_END + id.length);
    deliveries.ids.add(id);
    deliveries.events.add(eventCount, 0);
  }

  void label(JsonString text) {
    labels.add(eventCount, codeOf(text));
  }

  int codeOf(JsonString text) {
    int code = strings.find(text);
    return code == StringTable.ABSENT ? addString(text) : code;
  }

  private int addString(JsonString text) {
    memory.spend(MemoryAccount.STRING + (long) MemoryAccount.TEXT_BYTE * text.length);
    return strings.add(text.bytes, text.from, text.length);
  }
}

package io.cutcheck.trace.partial;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.LineNumbers;
import io.cutcheck.trace.MemoryAccount;
import io.cutcheck.trace.SourceLine;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.primitives.SlabAllocator;
import io.cutcheck.trace.reader.TraceAssembler;
import io.cutcheck.trace.text.DecimalNumber;
import io.cutcheck.trace.text.JsonString;
import io.cutcheck.trace.text.KeyTable;
import io.cutcheck.trace.text.NameTable;
import io.cutcheck.trace.text.StringTable;
import java.util.List;

/**
 * What one thread has parsed from the logs of some consecutive processes. Its processes, states,
 * events, messages, keys and strings are numbered from 0, and its messages are not linked yet.
 * {@link TraceAssembler} joins the partial traces of a run.
 */
public final class PartialTrace implements LineSink {
  final SlabAllocator allocator = new SlabAllocator();
  public final MemoryAccount memory;

  /** The names of all the run's processes. */
  public final StringTable processes;

  /** The number in the whole run of this part's first process. */
  public final int firstProcess;

  // The same for its first event and message. The assembler sets them.
  public int firstEvent;
  public int firstMessage;

  /** By process, the name by which its user knows its log. */
  public final String[] files;

  public final int[] eventsByProcess;
  public final NameTable<ColumnBuilder> variables = new NameTable<>();
  public final NameTable<ColumnBuilder> fields = new NameTable<>();
  public final NameTable<MapBuilder> maps = new NameTable<>();
  public KeyTable keys = new KeyTable();
  public final StringTable strings = StringTable.of(List.of(""));
  public final TimestampsBuilder timestamps = new TimestampsBuilder(this);
  public final ColumnBuilder labels = new ColumnBuilder(this, "label", ValueType.STRING);

  /** As {@link LineNumbers} has them. */
  public final ColumnBuilder otherLines = new ColumnBuilder(this, "other lines", ValueType.INTEGER);

  /** For each message, its send event and its destination. */
  public final ColumnBuilder routes = new ColumnBuilder(this, "to", ValueType.INTEGER);

  public final StringTable prefixes = new StringTable();
  public final MessageIds sentIds = new MessageIds(this);
  public final Deliveries receipts = new Deliveries(this);
  public final Deliveries redeliveries = new Deliveries(this);

  /** The ids in {@code recv}, or those in {@code recv_again}, and the event of each. */
  public record Deliveries(MessageIds ids, ColumnBuilder events) {
    Deliveries(PartialTrace part) {
      this(new MessageIds(part), new ColumnBuilder(part, "recv", ValueType.INTEGER));
    }
  }

  private final int eventLimit;
  private int process = -1;
  private int eventCount;
  private int initialState;
  private int number;

  private long skippedLines;

  public PartialTrace(
      StringTable processes,
      int firstProcess,
      int processCount,
      int eventLimit,
      MemoryAccount memory) {
    this.processes = processes;
    this.firstProcess = firstProcess;
    this.eventsByProcess = new int[processCount];
    this.files = new String[processCount];
    this.eventLimit = eventLimit;
    this.memory = memory;
  }

  public void startProcess(String logFile) {
    process++;
    nameFile(logFile);
    initialState = eventCount + process;
    number = 1;
    skippedLines = 0;
  }

  public void nameFile(String logFile) {
    files[process] = logFile;
  }

  public void endProcess() {
    maps.all().forEach(map -> map.endProcess(firstProcess + process));
  }

  /** The number, in its log, of the event that is being read. */
  public int number() {
    return number;
  }

  /** The event that is being read, which is also how many have been. */
  public int event() {
    return eventCount;
  }

  /** The current process's state of this number, as a position among the states of all. */
  public int state(int ownNumber) {
    return initialState + ownNumber;
  }

  /** The line that is being read. */
  public SourceLine line() {
    return new SourceLine(files[process], number + skippedLines);
  }

  /** Passes lines that are no events. */
  public void skipLines(long count) {
    skippedLines += count;
    otherLines.add(state(number - 1), skippedLines);
  }

  @Override
  public void startLog(RunFiles.Log log) {
    // A trace needs nothing but startProcess.
  }

  @Override
  public void endLog(boolean hasEnd) {
    // Nor anything but endProcess.
  }

  @Override
  public void blankLines(int count) {
    skipLines(count);
  }

  @Override
  public void endInit() {
    skipLines(1);
  }

  @Override
  public void endEvent() {
    if (eventCount == eventLimit) {
      throw BadLogException.tooLarge("too many events", "on a run's events", eventLimit);
    }
    pass(1);
  }

  public void endEvents(int count) {
    int admitted = Math.min(count, eventLimit - eventCount);
    pass(admitted);
    if (admitted < count) {
      endEvent();
    }
  }

  private void pass(int events) {
    memory.spend((long) MemoryAccount.EVENT * events);
    eventCount += events;
    number += events;
    eventsByProcess[process] = number - 1;
  }

  public List<MessageIds> ids() {
    return List.of(sentIds, receipts.ids, redeliveries.ids);
  }

  /** The variable or field of this name, which is added, with no type yet, if the name is new. */
  public ColumnBuilder column(NameTable<ColumnBuilder> columns, JsonString name) {
    ColumnBuilder column = columns.find(name);
    if (column != null) {
      return column;
    }
    payForName(name, columns == fields ? 0 : processes.size());
    return columns.add(name, new ColumnBuilder(this, name.toString(), null));
  }

  /** The map of this name, which is added if the name is new. */
  public MapBuilder map(JsonString name) {
    MapBuilder map = maps.find(name);
    if (map != null) {
      return map;
    }
    memory.spend(2 * MemoryAccount.NAME);
    payForName(name, processes.size());
    return maps.add(name, new MapBuilder(this, name.toString()));
  }

  private void payForName(JsonString name, int processCount) {
    memory.spend(
        MemoryAccount.NAME + 8L * processCount + (long) MemoryAccount.TEXT_BYTE * name.length);
  }

  /** Adds a field's value, or a variable's unless it repeats the process's last. */
  @Override
  public void assign(ColumnBuilder column, int position, boolean isField, long value) {
    if (isField || !column.endsWith(value, initialState)) {
      memory.spend(MemoryAccount.VALUE);
      column.add(position, value);
    }
  }

  /** As {@link #assign} for each entry, whose position is its owner plus the offset. */
  public void assignAll(ColumnBuilder column, BlockColumn entries, int offset, boolean isField) {
    int count = entries.size;
    if (!isField) {
      long first = entries.values[0];
      count = keepChanges(entries, column.endsWith(first, initialState) ? first : ~first);
    }
    memory.spend((long) MemoryAccount.VALUE * count);
    column.addAll(entries.owners, offset, entries.values, count);
  }

  private static int keepChanges(BlockColumn entries, long valueBefore) {
    int[] owners = entries.owners;
    long[] values = entries.values;
    long before = valueBefore;
    int kept = 0;
    for (int i = 0; i < entries.size; i++) {
      long change = values[i] ^ before;
      before = values[i];
      owners[kept] = owners[i];
      values[kept] = before;
      kept += (int) ((change | -change) >>> 63);
    }
    return kept;
  }

  @Override
  public int message(boolean addressed) {
    return addressed ? routes.size() - 1 : routes.size();
  }

  @Override
  public void address(int destination) {
    routes.add(eventCount, destination);
  }

  @Override
  public void timestamp(long floor, long fraction) {
    timestamps.add(eventCount, floor, fraction);
  }

  @Override
  public void timestamp(DecimalNumber value, byte[] line, int from, int to) {
    timestamps.add(eventCount, value);
  }

  @Override
  public void meta(byte[] line, int from, int to) {
    // A trace does not keep it.
  }

  @Override
  public void put(MapBuilder map, int state, int key, long value) {
    map.put(state, key, value);
  }

  @Override
  public void remove(MapBuilder map, int state, int key) {
    map.remove(state, key);
  }

  @Override
  public void clear(MapBuilder map, int state) {
    map.clear(state);
  }

  @Override
  public void emptyPatch(MapBuilder map) {
    // It changes no key.
  }

  @Override
  public void addText(int role, JsonString text) {
    if (role == ShapeStep.LABEL) {
      labels.add(eventCount, codeOf(text));
      return;
    }

    if (role == ShapeStep.ID) {
      sentIds.add(text);
    } else {
      Deliveries deliveries = role == ShapeStep.RECV ? receipts : redeliveries;
      deliveries.ids.add(text);
      deliveries.events.add(eventCount, 0);
    }
  }

  @Override
  public int codeOf(JsonString text) {
    int code = strings.find(text);
    if (code != StringTable.ABSENT) {
      return code;
    }
    memory.spend(MemoryAccount.STRING + (long) MemoryAccount.TEXT_BYTE * text.length);
    return strings.intern(text);
  }

  /** The key's number in {@link #keys}, or -1 if it is not its patch's first and is repeated. */
  public int keyOf(JsonString text, boolean isFirst) {
    int key = keyOf(text);
    return keys.addToPatch(key, isFirst) ? key : -1;
  }

  public int keyOf(JsonString text) {
    int known = keys.size();
    int key = keys.numberOf(text);
    if (key == known) {
      payForKey(text.length);
    }
    return key;
  }

  public int keyOf(long integer) {
    int known = keys.size();
    int key = keys.numberOf(integer);
    if (key == known) {
      payForKey(integer < 0 ? Long.toString(integer).length() : ByteWords.digitsOf(integer));
    }
    return key;
  }

  private void payForKey(int length) {
    memory.spend(MemoryAccount.MAP_KEY + (long) MemoryAccount.TEXT_BYTE * length);
  }
}

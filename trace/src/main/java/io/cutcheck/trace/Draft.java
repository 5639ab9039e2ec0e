package io.cutcheck.trace;

import java.util.List;

/** A run's columns while its logs are parsed, in process order. Messages are not yet linked. */
final class Draft {
  final TextTable processes;
  final Columns variables;
  final Columns fields;
  final TextTable strings = TextTable.of(List.of(""));
  final MessageIds ids;
  final Places.Builder places = new Places.Builder();
  final IntBlocks firstSent = new IntBlocks();
  final IntBlocks firstReceipt = new IntBlocks();
  final IntBlocks sendEvents = new IntBlocks();
  final IntBlocks destinations = new IntBlocks();

  // A mention's payload has its event in the high half, and its message or slot in the low half.
  final IdList sends = new IdList();
  final IdList receipts = new IdList();
  final IdList repeats = new IdList();

  private final MemoryAccount memory;
  private final int eventLimit;
  private final int[] firstEvent;
  private int process = -1;
  private int eventCount;
  private int messageCount;
  private int receiptCount;
  private int repeatCount;
  private int number = 1;

  Draft(List<String> processNames, Limits limits) {
    memory = new MemoryAccount(limits.memoryBytes());
    eventLimit = limits.events();
    processes = TextTable.of(processNames);
    variables = new Columns("variable", processNames.size(), memory);
    fields = new Columns("field", 0, memory);
    ids = new MessageIds(memory);
    firstEvent = new int[processNames.size() + 1];
    firstSent.add(0);
    firstReceipt.add(0);
  }

  void startProcess() {
    firstEvent[++process] = eventCount;
    number = 1;
  }

  /** The number, in its log, of the event that is being read. */
  int number() {
    return number;
  }

  void endEvent(long line) {
    if (eventCount == eventLimit) {
      throw Fault.tooLarge("too many events", "on a run's events", eventLimit);
    }
    memory.spend(MemoryAccount.EVENT);
    places.add(eventCount++, line);
    firstSent.add(messageCount);
    firstReceipt.add(receiptCount);
    number++;
  }

  void assign(Column variable, int state, long value) {
    memory.spend(MemoryAccount.VALUE);
    variable.addAssignment(process, state, value);
  }

  /** Sets a field of the message that is being read. */
  void setField(Column field, long value) {
    memory.spend(MemoryAccount.VALUE);
    field.add(messageCount, value);
  }

  void nameMessage(byte[] id, int from, int length) {
    ids.mention(sends, id, from, length, (long) eventCount << 32 | messageCount);
  }

  void endMessage(int destination) {
    sendEvents.add(eventCount);
    destinations.add(destination);
    messageCount++;
  }

  void receive(byte[] id, int from, int length) {
    ids.mention(receipts, id, from, length, (long) eventCount << 32 | receiptCount++);
  }

  void receiveAgain(byte[] id, int from, int length) {
    ids.mention(repeats, id, from, length, (long) eventCount << 32 | repeatCount++);
  }

  int codeOf(byte[] text, int from, int length) {
    int code = strings.find(text, from, length);
    if (code != TextTable.ABSENT) {
      return code;
    }
    memory.spend(MemoryAccount.STRING + (long) MemoryAccount.TEXT_BYTE * length);
    return strings.add(text, from, length);
  }

  int receiptCount() {
    return receiptCount;
  }

  Events events() {
    firstEvent[process + 1] = eventCount;
    return new Events(firstEvent);
  }
}

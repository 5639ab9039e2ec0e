package io.cutcheck.verify.run;

import static io.cutcheck.verify.run.BadLogs.require;

import io.cutcheck.trace.ValueType;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.IntToLongFunction;

/** Logs, linked by their message ids into a run. */
final class LoggedRun implements Run {
  private final List<String> names;
  private final List<ParsedLog> logs;
  private final ValueCodes values;
  private final int[] first;
  private final int[] firstMessage;
  private final int[] processOf;
  private final int[] sends;
  private final int[] receives;
  private final int[] destinations;
  private final int[] deliveries;
  private final int[] firstSent;
  private final int[] firstReceipts;
  private final int[] sendsReceived;
  private final int[] received;
  private final int[] order;
  private final Map<String, LoggedMap> maps;

  LoggedRun(SortedMap<String, ParsedLog> byName, ValueCodes values, Map<String, LoggedMap> maps)
      throws BadLogs {
    this.maps = maps;
    this.names = List.copyOf(byName.keySet());
    this.logs = List.copyOf(byName.values());
    this.values = values;
    first = new int[logs.size() + 1];
    firstMessage = new int[logs.size() + 1];
    for (int process = 0; process < logs.size(); process++) {
      first[process + 1] = first[process] + logs.get(process).events;
      firstMessage[process + 1] = firstMessage[process] + logs.get(process).sends.size();
    }
    processOf = new int[events()];
    sends = new int[firstMessage[logs.size()]];
    receives = new int[sends.length];
    destinations = new int[sends.length];
    deliveries = new int[sends.length];
    link();
    firstSent = firstOfEach(sends);
    firstReceipts = firstOfEach(receives);
    sendsReceived = new int[firstReceipts[events()]];
    received = new int[sendsReceived.length];
    int[] nextSlot = firstReceipts.clone();
    for (int message = 0; message < sends.length; message++) {
      if (receives[message] != LOST) {
        received[nextSlot[receives[message]]] = message;
        sendsReceived[nextSlot[receives[message]]++] = sends[message];
      }
    }
    order = sortTopologically();
  }

  /** For each event, how many of the given events are numbered below it. */
  private int[] firstOfEach(int[] events) {
    int[] counts = new int[events() + 1];
    Arrays.stream(events).filter(event -> event != LOST).forEach(event -> counts[event + 1]++);
    for (int event = 1; event < counts.length; event++) {
      counts[event] += counts[event - 1];
    }
    return counts;
  }

  private void link() throws BadLogs {
    Map<String, Integer> byId = HashMap.newHashMap(sends.length);
    for (int process = 0; process < logs.size(); process++) {
      ParsedLog log = logs.get(process);
      Arrays.fill(processOf, first[process], first[process + 1], process);
      for (ParsedLog.Send send : log.sends) {
        int message = byId.size();
        require(byId.put(send.id(), message) == null, log.file, "an id is sent twice");
        sends[message] = first[process] + send.state() - 1;
        receives[message] = LOST;
        destinations[message] = named(values.text(send.destinationCode()));
        require(destinations[message] >= 0, log.file, "sends to a process that has no log");
      }
      log.sends.clear();
    }
    for (int process = 0; process < logs.size(); process++) {
      ParsedLog log = logs.get(process);
      for (ParsedLog.Receive receive : log.receives) {
        Integer message = byId.get(receive.id());
        require(message != null, log.file, "receives a message that nobody sends");
        require(destinations[message] == process, log.file, "receives another's message");
        require(receives[message] == LOST, log.file, "receives a message twice");
        receives[message] = first[process] + receive.state() - 1;
        deliveries[message]++;
      }
      for (ParsedLog.Receive duplicate : log.duplicates) {
        Integer message = byId.get(duplicate.id());
        require(
            message != null
                && receives[message] >= first[process]
                && receives[message] < first[process] + duplicate.state() - 1,
            log.file,
            "receives again a message that it has not received");
        deliveries[message]++;
      }
      log.receives.clear();
    }
  }

  /** Plays the run: each process goes on while its next event waits for no message. */
  private int[] sortTopologically() throws BadLogs {
    int[] sorted = new int[events()];
    int[] awaited = new int[events()];
    Arrays.stream(receives).filter(event -> event != LOST).forEach(event -> awaited[event]++);
    int[] next = first.clone();
    int[] nextMessage = firstMessage.clone();
    Deque<Integer> woken = new ArrayDeque<>();
    for (int process = 0; process < logs.size(); process++) {
      woken.push(process);
    }
    int played = 0;
    while (!woken.isEmpty()) {
      int p = woken.pop();
      for (; next[p] < first[p + 1] && awaited[next[p]] == 0; next[p]++) {
        sorted[played++] = next[p];
        while (nextMessage[p] < sends.length && sends[nextMessage[p]] == next[p]) {
          int receive = receives[nextMessage[p]++];
          if (receive != LOST && --awaited[receive] == 0) {
            woken.push(processOf[receive]);
          }
        }
      }
    }
    require(played == events(), "the run", "its messages form a cycle");
    return sorted;
  }

  @Override
  public int deliveries(int message) {
    return deliveries[message];
  }

  @Override
  public int firstSent(int event) {
    return firstSent[event];
  }

  @Override
  public int[] firstReceipts() {
    return firstReceipts;
  }

  @Override
  public int received(int slot) {
    return received[slot];
  }

  @Override
  public int[] sendsReceived() {
    return sendsReceived;
  }

  @Override
  public int[] topologicalOrder() {
    return order;
  }

  @Override
  public long label(int event) {
    return logs.get(processOf[event]).labels.getInt(number(event) - 1);
  }

  @Override
  public boolean hasTimestamp(int event) {
    return logs.get(processOf[event]).timestamps.has(number(event) - 1);
  }

  @Override
  public BigDecimal timestamp(int event) {
    return logs.get(processOf[event]).timestamps.exact(number(event) - 1);
  }

  @Override
  public long timestampFloor(int event) {
    return logs.get(processOf[event]).timestamps.floor(number(event) - 1);
  }

  @Override
  public boolean hasIntegerTimestamps() {
    return logs.stream().allMatch(log -> log.timestamps.areIntegers());
  }

  @Override
  public Optional<MapChanges> map(String name) {
    return Optional.<MapChanges>ofNullable(maps.get(name)).filter(map -> map.keyCount() > 0);
  }

  @Override
  public List<String> names() {
    return names;
  }

  @Override
  public int first(int process) {
    return first[process];
  }

  @Override
  public int processOf(int event) {
    return processOf[event];
  }

  @Override
  public int messages() {
    return sends.length;
  }

  @Override
  public int send(int message) {
    return sends[message];
  }

  @Override
  public int receive(int message) {
    return receives[message];
  }

  @Override
  public int destination(int message) {
    return destinations[message];
  }

  @Override
  public Assignments assignments(String variable, int process) {
    return logs.get(process).variables.getOrDefault(variable, new ParsedLog.Column());
  }

  @Override
  public IntToLongFunction field(String name) {
    long[] byMessage = new long[sends.length];
    for (int process = 0; process < logs.size(); process++) {
      ParsedLog.Column column = logs.get(process).fields.getOrDefault(name, new ParsedLog.Column());
      for (int i = 0; i < column.size(); i++) {
        byMessage[firstMessage[process] + column.places().getInt(i)] = column.value(i);
      }
    }
    return message -> byMessage[message];
  }

  @Override
  public long code(String text) {
    return values.code(text);
  }

  @Override
  public String text(long code) {
    return values.text(code);
  }

  @Override
  public Optional<ValueType> variableType(String name) {
    return Optional.ofNullable(values.variableTypes.get(name));
  }

  @Override
  public Optional<ValueType> fieldType(String name) {
    return Optional.ofNullable(values.fieldTypes.get(name));
  }
}

package io.cutcheck.verify.run;

import static io.cutcheck.verify.run.BadLogs.require;

import io.cutcheck.trace.ValueType;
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
  private final List<Log> logs;
  private final Values values;
  private final int[] first;
  private final int[] firstMessage;
  private final int[] processOf;
  private final int[] sends;
  private final int[] receives;
  private final int[] destinations;

  LoggedRun(SortedMap<String, Log> byName, Values values) throws BadLogs {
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
    link();
    requireAcyclic();
  }

  private void link() throws BadLogs {
    Map<String, Integer> byId = HashMap.newHashMap(sends.length);
    for (int process = 0; process < logs.size(); process++) {
      Log log = logs.get(process);
      Arrays.fill(processOf, first[process], first[process + 1], process);
      for (Log.Send send : log.sends) {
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
      Log log = logs.get(process);
      for (Log.Receive receive : log.receives) {
        Integer message = byId.get(receive.id());
        require(message != null, log.file, "receives a message that nobody sends");
        require(destinations[message] == process, log.file, "receives another's message");
        require(receives[message] == LOST, log.file, "receives a message twice");
        receives[message] = first[process] + receive.state() - 1;
      }
      log.receives.clear();
    }
  }

  /** Plays the run: each process goes on while its next event waits for no message. */
  private void requireAcyclic() throws BadLogs {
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
      for (; next[p] < first[p + 1] && awaited[next[p]] == 0; next[p]++, played++) {
        while (nextMessage[p] < sends.length && sends[nextMessage[p]] == next[p]) {
          int receive = receives[nextMessage[p]++];
          if (receive != LOST && --awaited[receive] == 0) {
            woken.push(processOf[receive]);
          }
        }
      }
    }
    require(played == events(), "the run", "its messages form a cycle");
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
    return logs.get(process).variables.getOrDefault(variable, new Log.Column());
  }

  @Override
  public IntToLongFunction field(String name) {
    long[] byMessage = new long[sends.length];
    for (int process = 0; process < logs.size(); process++) {
      Log.Column column = logs.get(process).fields.getOrDefault(name, new Log.Column());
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

package io.cutcheck.verify.run;

import io.cutcheck.query.Glob;
import io.cutcheck.trace.ValueType;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The events, messages and values of one run. Processes are numbered in order of name, events from
 * 0 process by process, and messages in the order of their sends. A process's <em>state</em> is how
 * many of its events are done. Every value is a {@code long}: a boolean is 0 or 1, a string is its
 * code, and whatever is unset is 0.
 */
public interface Run {
  /** The receive event of a message that is never received. */
  int LOST = -1;

  List<String> names();

  /** The process's first event; the process count gives the total. */
  int first(int process);

  int processOf(int event);

  int messages();

  int send(int message);

  int receive(int message);

  int destination(int message);

  /** How often the run delivers the message, duplicates included. */
  int deliveries(int message);

  /** The event's first message; the event count gives the total. */
  int firstSent(int event);

  /**
   * For each event, its first slot in {@link #sendsReceived}, and at the end the total. Shared:
   * only read it.
   */
  int[] firstReceipts();

  /** By slot, the event that sent the message which is received there. Shared: only read it. */
  int[] sendsReceived();

  /** The message that is received in a slot. */
  int received(int slot);

  /** All events, each after all that it depends on. Shared: only read it. */
  int[] topologicalOrder();

  /** The code of the event's label. */
  long label(int event);

  /** Whether the event has a {@code ts} of its own. */
  boolean hasTimestamp(int event);

  /** The exact {@code ts} of an event that has one. */
  BigDecimal timestamp(int event);

  /** The {@code ts} of an event that has one, rounded down. It must fit 64 bits. */
  long timestampFloor(int event);

  /** True only if {@link #timestampFloor} is exact for every event. */
  boolean hasIntegerTimestamps();

  /** Nothing, if no process ever has a key in a map of this name. */
  Optional<MapChanges> map(String name);

  /** What the process assigns to the variable. */
  Assignments assignments(String variable, int process);

  /** The field's value in each message. */
  IntToLongFunction field(String name);

  /** Equal strings, and only they, have equal codes. The empty string has 0. */
  long code(String text);

  /** The string with this code. */
  String text(long code);

  /** Nothing, if no process has the variable. */
  Optional<ValueType> variableType(String name);

  /** Nothing, if no message has the field. */
  Optional<ValueType> fieldType(String name);

  /** The assignments to one variable in one process, in order; {@code init} is at state 0. */
  interface Assignments {
    int size();

    int state(int index);

    long value(int index);
  }

  default int processes() {
    return names().size();
  }

  default int events() {
    return first(processes());
  }

  default int length(int process) {
    return first(process + 1) - first(process);
  }

  /** The state that the event leads to, which is its number in its log. */
  default int number(int event) {
    return event - first(processOf(event)) + 1;
  }

  default boolean isIn(int event, int[] cut) {
    int process = processOf(event);
    return event < first(process) + cut[process];
  }

  /** Whether the cut has the message's receive. */
  default boolean isReceived(int message, int[] cut) {
    int receive = receive(message);
    int process = destination(message);
    return receive != LOST && receive < first(process) + cut[process];
  }

  default int[] fullCut() {
    return IntStream.range(0, processes()).map(this::length).toArray();
  }

  default int[] matching(Glob glob) {
    return IntStream.range(0, processes()).filter(p -> glob.matches(names().get(p))).toArray();
  }

  /** The process of this name, or a negative number. */
  default int named(String name) {
    return Collections.binarySearch(names(), name);
  }

  /** An event as people know it: its process and its number there. */
  default String describe(int event) {
    return names().get(processOf(event)) + " #" + number(event);
  }

  /** A cut as in a report, cut short if it is long. */
  default String describe(int[] cut) {
    int shown = Math.min(cut.length, 8);
    return IntStream.range(0, shown)
        .mapToObj(process -> names().get(process) + ": " + cut[process])
        .collect(Collectors.joining(", ", "{", shown < cut.length ? ", ...}" : "}"));
  }
}

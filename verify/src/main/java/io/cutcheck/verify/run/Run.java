package io.cutcheck.verify.run;

import io.cutcheck.query.Glob;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.TimestampRanks;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * All that the checker reads of a {@link Trace}: its events, messages and values, and nothing that
 * the engine has worked out. It looks values up itself, in the plain columns. {@link LogAudit}
 * holds those lookups against the raw logs.
 *
 * <p>Processes are numbered in order of name, events from 0 process by process, and messages in the
 * order of their sends. A process's <em>state</em> is how many of its events are done. Every value
 * is a {@code long}: a boolean is 0 or 1, a string is its code, and whatever is unset is 0. Arrays
 * are shared: only read them.
 */
public final class Run {
  /** The receive event of a message that is never received. */
  public static final int LOST = Messages.LOST;

  final Trace trace;
  private final Events events;
  private final Messages messages;
  private final Map<String, MapChanges> maps = new ConcurrentHashMap<>();
  private final Map<String, FieldValues> fields = new ConcurrentHashMap<>();

  /** The names of the indexes that have passed their audit, or null if they are taken on trust. */
  private final Set<String> audited;

  private volatile Texts texts;
  private volatile long[] nameCodes;

  /** A view for work on which no verdict rests, such as its reason. */
  public Run(Trace trace) {
    this(trace, null);
  }

  /**
   * A view that holds each shared index against the plain columns before it first hands it out, and
   * throws {@link IllegalStateException} if the two disagree.
   */
  public static Run audited(Trace trace) {
    return new Run(trace, ConcurrentHashMap.newKeySet());
  }

  private Run(Trace trace, Set<String> audited) {
    this.audited = audited;
    this.trace = trace;
    this.events = trace.events();
    this.messages = trace.messages();
  }

  /** Audits what is read of events in too many places to be audited on first use. */
  public void auditOrder() {
    audit("the order of events", IndexAudit::agreesOnOrder);
  }

  /** Threads that race only audit an index twice. */
  private void audit(String name, Predicate<IndexAudit> agrees) {
    if (audited != null && !audited.contains(name)) {
      IndexAudit.require(agrees.test(new IndexAudit(this)), name);
      audited.add(name);
    }
  }

  /** Only for giving it further columns, and for fitting a query. */
  public Trace trace() {
    return trace;
  }

  public List<String> names() {
    return trace.processNames();
  }

  /** The process's first event; the process count gives the total. */
  public int first(int process) {
    return events.first(process);
  }

  public int processOf(int event) {
    return events.processOf(event);
  }

  public int messages() {
    return messages.count();
  }

  public int send(int message) {
    return messages.sendEvent(message);
  }

  public int receive(int message) {
    return messages.receiveEvent(message);
  }

  public int destination(int message) {
    return messages.destination(message);
  }

  /** How often the run delivers the message, duplicates included. */
  public int deliveries(int message) {
    audit("deliveries", IndexAudit::agreesOnDeliveries);
    return messages.deliveries(message);
  }

  /** The event's first message; the event count gives the total. */
  public int firstSent(int event) {
    return messages.firstSent(event);
  }

  /** For each event, its first slot in {@link #sendsReceived}, and at the end the total. */
  public int[] firstReceipts() {
    return messages.firstReceipts();
  }

  /** By slot, the event that sent the message which is received there. */
  public int[] sendsReceived() {
    return messages.sendsReceived();
  }

  /** The message that is received in a slot. */
  public int received(int slot) {
    return messages.received(slot);
  }

  /** All events, each after all that it depends on. */
  public int[] topologicalOrder() {
    return trace.order();
  }

  /** The event's place in the {@link #topologicalOrder}. */
  public int rank(int event) {
    return trace.ranks()[event];
  }

  /** The code of the event's label. */
  public long label(int event) {
    return trace.labels().codeOf(event);
  }

  /** Whether the event has a {@code ts} of its own. */
  public boolean hasTimestamp(int event) {
    return trace.timestamps().has(event);
  }

  /** The exact {@code ts} of an event that has one. */
  public BigDecimal timestamp(int event) {
    return trace.timestamps().exact(event);
  }

  /** The {@code ts} of an event that has one, rounded down. It must fit 64 bits. */
  public long timestampFloor(int event) {
    return trace.timestamps().floorOf(event);
  }

  /** The process's last {@code ts} up to this state, rounded down; or 0. */
  public long timestampAt(int process, int state) {
    if (state == 0 || hasTimestamp(first(process) + state - 1)) {
      return state == 0 ? 0 : timestampFloor(first(process) + state - 1);
    }
    audit("the times of states", IndexAudit::agreesOnTimesOfStates);
    return trace.timestamps().floorAt(process, state);
  }

  /** Numbers the different timestamps from 1, in order. They must be short enough to compare. */
  public TimestampRanks timestampRanks() {
    audit("timestamps", IndexAudit::agreesOnTimestampRanks);
    return trace.timestampRanks();
  }

  /** What {@link #timestampFloor} leaves out, in units of 1 / {@link Timestamps#ONE}. */
  public long timestampFraction(int event) {
    return trace.timestamps().fractionOf(event);
  }

  /** True only if every {@code ts} is exactly its floor and its fraction. */
  public boolean hasFixedPointTimestamps() {
    return trace.timestamps().allFixedPoint();
  }

  /** Nothing, if no process has the variable. */
  public Optional<Variable> variable(String name) {
    return Optional.ofNullable(trace.variables().get(name));
  }

  /** The last value that the process has assigned up to this state, or 0. */
  public static long valueAt(Variable variable, int process, int state) {
    int found = -1;
    for (int low = variable.first(process), end = variable.first(process + 1); low < end; ) {
      int middle = (low + end) >>> 1;
      if (variable.state(middle) > state) {
        end = middle;
      } else {
        found = middle;
        low = middle + 1;
      }
    }
    return found < 0 ? 0 : variable.value(found);
  }

  /** Nothing, if no process ever has a key in a map of this name. A name has one object. */
  public Optional<MapChanges> map(String name) {
    return Optional.ofNullable(trace.maps().get(name))
        .map(it -> maps.computeIfAbsent(name, _ -> new MapChanges(this, it)));
  }

  /** The field's value in each message. These are {@link FieldValues}, if some message has it. */
  public IntToLongFunction field(String name) {
    Field field = trace.fields().get(name);
    return field == null
        ? _ -> 0
        : fields.computeIfAbsent(name, _ -> new FieldValues(field, messages()));
  }

  /** Nothing, if no process has the variable. */
  public Optional<ValueType> variableType(String name) {
    return variable(name).map(Variable::type);
  }

  /** Nothing, if no message has the field. */
  public Optional<ValueType> fieldType(String name) {
    return Optional.ofNullable(trace.fields().get(name)).map(Field::type);
  }

  /** Equal strings, and only they, have equal codes. The empty string has 0. */
  public long code(String text) {
    return texts().code(text);
  }

  /** The code of each process's name. Shared: only read it. */
  public long[] nameCodes() {
    if (nameCodes == null) {
      nameCodes = names().stream().mapToLong(this::code).toArray();
    }
    return nameCodes;
  }

  /** The string with this code. */
  public String text(long code) {
    return texts().text(code);
  }

  Texts texts() {
    Texts known = texts;
    return known != null ? known : readTexts();
  }

  private synchronized Texts readTexts() {
    if (texts == null) {
      texts = new Texts(trace.strings());
    }
    return texts;
  }

  public int processes() {
    return events.processCount();
  }

  public int events() {
    return events.count();
  }

  public int length(int process) {
    return first(process + 1) - first(process);
  }

  /** The state that the event leads to, which is its number in its log. */
  public int number(int event) {
    return event - first(processOf(event)) + 1;
  }

  public boolean isIn(int event, int[] cut) {
    int process = processOf(event);
    return event < first(process) + cut[process];
  }

  /** Whether the cut has the message's receive. */
  public boolean isReceived(int message, int[] cut) {
    int receive = receive(message);
    int process = destination(message);
    return receive != LOST && receive < first(process) + cut[process];
  }

  public int[] fullCut() {
    return IntStream.range(0, processes()).map(this::length).toArray();
  }

  /** Whether it is the empty cut or the full one, which every schedule passes. */
  public boolean isAnEnd(int[] cut) {
    return Arrays.equals(cut, fullCut()) || Arrays.equals(cut, new int[processes()]);
  }

  public int[] matching(Glob glob) {
    return glob.placesIn(names());
  }

  /** The process of this name, or a negative number. */
  public int named(String name) {
    return Collections.binarySearch(names(), name);
  }

  /** An event as people know it: its process and its number there. */
  public String describe(int event) {
    return names().get(processOf(event)) + " #" + number(event);
  }

  /** A cut as in a report, cut short if it is long. */
  public String describe(int[] cut) {
    int shown = Math.min(cut.length, 8);
    return IntStream.range(0, shown)
        .mapToObj(process -> names().get(process) + ": " + cut[process])
        .collect(Collectors.joining(", ", "{", shown < cut.length ? ", ...}" : "}"));
  }
}

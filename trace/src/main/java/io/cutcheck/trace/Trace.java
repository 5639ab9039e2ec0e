package io.cutcheck.trace;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/** A valid run as an immutable, columnar partial order. Safe to share between threads. */
public final class Trace {
  /**
   * A variable that the importers give to every process. It says that the run's messages only stand
   * for known order and are not the system's real ones. It is in the logs so that copies keep it.
   */
  public static final String INFERRED_MESSAGES = "cutcheck.inferred_messages";

  private final List<String> processNames;
  private final Events events;
  private final Messages messages;
  private final TopologicalSort.Sorted order;
  private final SortedMap<String, Variable> variables;
  private final SortedMap<String, Field> fields;
  private final SortedMap<String, MapVariable> maps;
  private final Set<String> mapNames;
  private final Labels labels;
  private final Timestamps timestamps;
  private final Strings strings;
  private final LineNumbers lineNumbers;
  private final boolean sealed;
  private final Optional<BigDecimal> statedSkew;

  private final List<String> warnings;
  private final long readingBytes;
  private final Optional<TickedOrder> ticked;
  private final boolean hasAddedColumns;
  private TimestampRanks timestampRanks;

  public Trace(
      List<String> processNames,
      Events events,
      Messages messages,
      TopologicalSort.Sorted order,
      SortedMap<String, Variable> variables,
      SortedMap<String, Field> fields,
      SortedMap<String, MapVariable> maps,
      Set<String> mapNames,
      Labels labels,
      Timestamps timestamps,
      Strings strings,
      LineNumbers lineNumbers,
      boolean sealed,
      Optional<BigDecimal> statedSkew,
      List<String> warnings,
      long readingBytes) {
    this.processNames = List.copyOf(processNames);
    this.events = events;
    this.messages = messages;
    this.order = order;
    this.variables = Collections.unmodifiableSortedMap(variables);
    this.fields = Collections.unmodifiableSortedMap(fields);
    this.maps = Collections.unmodifiableSortedMap(maps);
    this.mapNames = Set.copyOf(mapNames);
    this.labels = labels;
    this.timestamps = timestamps;
    this.strings = strings;
    this.lineNumbers = lineNumbers;
    this.sealed = sealed;
    this.statedSkew = statedSkew;

    this.warnings = List.copyOf(warnings);
    this.readingBytes = readingBytes;
    this.ticked = Optional.empty();
    this.hasAddedColumns = false;
  }

  /** With the columns of {@link AddedColumns}. */
  Trace(
      Trace plain,
      SortedMap<String, Variable> variables,
      SortedMap<String, MapVariable> maps,
      Strings strings) {
    this(
        plain,
        plain.events,
        plain.messages,
        plain.order,
        Collections.unmodifiableSortedMap(variables),
        Collections.unmodifiableSortedMap(maps),
        strings,
        plain.ticked,
        true);
  }

  private Trace(Trace plain, Events events, TickedOrder ticked) {
    this(
        plain,
        events,
        plain.messages.withEventCount(events.count()),
        ticked.sorted(),
        plain.variables,
        plain.maps,
        plain.strings,
        Optional.of(ticked),
        plain.hasAddedColumns);
  }

  private Trace(
      Trace plain,
      Events events,
      Messages messages,
      TopologicalSort.Sorted order,
      SortedMap<String, Variable> variables,
      SortedMap<String, MapVariable> maps,
      Strings strings,
      Optional<TickedOrder> ticked,
      boolean hasAddedColumns) {
    this.processNames = plain.processNames;
    this.events = events;
    this.messages = messages;
    this.order = order;
    this.variables = variables;
    this.fields = plain.fields;
    this.maps = maps;
    this.mapNames = plain.mapNames;
    this.labels = plain.labels;
    this.timestamps = plain.timestamps;
    this.strings = strings;
    this.lineNumbers = plain.lineNumbers;
    this.sealed = plain.sealed;
    this.statedSkew = plain.statedSkew;

    this.warnings = plain.warnings;
    this.readingBytes = plain.readingBytes;
    this.ticked = ticked;
    this.hasAddedColumns = hasAddedColumns;
  }

  /** Whether it came from {@link AddedColumns}. */
  public boolean hasAddedColumns() {
    return hasAddedColumns;
  }

  /**
   * This run under a bound on clock skew, which it must allow. Its {@link #events} and {@link
   * #order} have one more process, the last, whose events are the {@link ClockTicks}. That process
   * has no name, variables, labels or messages; its edges are in {@link #ticked}.
   */
  public Trace withSkew(BigDecimal skew) {
    var ticks = new TickedOrder(this, new ClockTicks(this, skew));
    return new Trace(this, events.withProcess(ticks.ticks().count()), ticks);
  }

  /** The bound on clock skew in the run's manifest. It is no part of this trace's order. */
  public Optional<BigDecimal> statedSkew() {
    return statedSkew;
  }

  /** The order with its ticks, if this trace came from {@link #withSkew}. */
  public Optional<TickedOrder> ticked() {
    return ticked;
  }

  /** The processes in bytewise order of name; a process is its index here. */
  public List<String> processNames() {
    return processNames;
  }

  /** The process of this name, or a negative number if there is none. */
  public int processNamed(String name) {
    return Collections.binarySearch(processNames, name);
  }

  public Events events() {
    return events;
  }

  public Messages messages() {
    return messages;
  }

  /** The event at this rank of the canonical topological order: by Lamport time, then process. */
  public int eventAt(int rank) {
    return order.events()[rank];
  }

  /** {@link #eventAt} every rank. Shared: only read it. */
  public int[] order() {
    return order.events();
  }

  /** Each event's rank in the {@link #order}. Shared: only read it. */
  public int[] ranks() {
    return order.ranks();
  }

  /** The variables that are no maps. */
  public SortedMap<String, Variable> variables() {
    return variables;
  }

  public SortedMap<String, Field> fields() {
    return fields;
  }

  /** The variables that are maps. One that never has a key is left out. */
  public SortedMap<String, MapVariable> maps() {
    return maps;
  }

  /** Whether some log has this map, if only as an empty one. */
  public boolean namesMap(String name) {
    return mapNames.contains(name);
  }

  Set<String> mapNames() {
    return mapNames;
  }

  public Labels labels() {
    return labels;
  }

  public Timestamps timestamps() {
    return timestamps;
  }

  /** Made when first asked for. The timestamps must all be comparable. */
  public synchronized TimestampRanks timestampRanks() {
    if (timestampRanks == null) {
      timestampRanks = new TimestampRanks(this);
    }
    return timestampRanks;
  }

  public Strings strings() {
    return strings;
  }

  /** The name of the process's log file. */
  public String fileOf(int process) {
    return lineNumbers.files().get(process);
  }

  /** The event's line in its log, from 1. */
  public long lineOf(int event) {
    return lineNumbers.of(event).line();
  }

  public boolean sealed() {
    return sealed;
  }

  public List<String> warnings() {
    return warnings;
  }

  /**
   * What reading it has counted against {@link Limits#memoryBytes}. With message ids, which the
   * trace does not keep, that is several times its size.
   */
  public long readingBytes() {
    return readingBytes;
  }

  /** The heap that the trace takes, nearly; the same on every machine. */
  public long memoryBytes() {
    long bytes = 18L * events.count() + messages.memoryBytes() + 128L * processNames.size();
    for (Variable variable : variables.values()) {
      bytes += 200 + 2L * variable.name().length() + variable.memoryBytes();
    }
    for (Field field : fields.values()) {
      bytes += 200 + 2L * field.name().length() + field.memoryBytes();
    }
    for (MapVariable map : maps.values()) {
      bytes += 500 + 2L * map.name().length() + map.memoryBytes();
    }
    bytes += labels.memoryBytes() + timestamps.memoryBytes();
    return bytes + strings.memoryBytes() + lineNumbers.otherLines().memoryBytes();
  }
}

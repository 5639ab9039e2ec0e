package io.cutcheck.verify.run;

import io.cutcheck.trace.Field;
import io.cutcheck.trace.Strings;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/** A view of a trace that is already in memory. It copies nothing. */
public final class TraceRun implements Run {
  private final Trace trace;
  private final Map<String, Long> foreignCodes = new HashMap<>();
  private final List<String> foreignTexts = new ArrayList<>();

  public TraceRun(Trace trace) {
    this.trace = trace;
  }

  @Override
  public List<String> names() {
    return trace.processNames();
  }

  @Override
  public int first(int process) {
    return trace.events().first(process);
  }

  @Override
  public int processOf(int event) {
    return trace.events().processOf(event);
  }

  @Override
  public int messages() {
    return trace.messages().count();
  }

  @Override
  public int send(int message) {
    return trace.messages().sendEvent(message);
  }

  @Override
  public int receive(int message) {
    return trace.messages().receiveEvent(message);
  }

  @Override
  public int destination(int message) {
    return trace.messages().destination(message);
  }

  @Override
  public Assignments assignments(String name, int process) {
    Variable variable = trace.variables().get(name);
    return variable == null ? new VariableSlice(null, 0, 0) : assignmentsOf(variable, process);
  }

  static Assignments assignmentsOf(Variable variable, int process) {
    int first = variable.first(process);
    return new VariableSlice(variable, first, variable.first(process + 1) - first);
  }

  @Override
  public int deliveries(int message) {
    return trace.messages().deliveries(message);
  }

  @Override
  public int firstSent(int event) {
    return trace.messages().firstSent(event);
  }

  @Override
  public int[] firstReceipts() {
    return trace.messages().firstReceipts();
  }

  @Override
  public int received(int slot) {
    return trace.messages().received(slot);
  }

  @Override
  public int[] sendsReceived() {
    return trace.messages().sendsReceived();
  }

  @Override
  public int[] topologicalOrder() {
    return trace.order();
  }

  @Override
  public long label(int event) {
    return trace.labels().codeOf(event);
  }

  @Override
  public boolean hasTimestamp(int event) {
    return trace.timestamps().has(event);
  }

  @Override
  public BigDecimal timestamp(int event) {
    return trace.timestamps().exact(event);
  }

  @Override
  public long timestampFloor(int event) {
    return trace.timestamps().floorOf(event);
  }

  @Override
  public boolean hasIntegerTimestamps() {
    return trace.timestamps().allIntegers();
  }

  @Override
  public Optional<MapChanges> map(String name) {
    return Optional.ofNullable(trace.maps().get(name)).map(TraceMap::new);
  }

  @Override
  public IntToLongFunction field(String name) {
    Field field = trace.fields().get(name);
    return field == null ? _ -> 0 : field::valueOf;
  }

  @Override
  public synchronized long code(String text) {
    int code = trace.strings().codeOf(text);
    return code != Strings.ABSENT ? code : foreignCodes.computeIfAbsent(text, this::newForeignCode);
  }

  /** A string that the run does not have gets a negative code. */
  private long newForeignCode(String text) {
    foreignTexts.add(text);
    return -foreignTexts.size();
  }

  @Override
  public synchronized String text(long code) {
    return code >= 0 ? trace.strings().get(code) : foreignTexts.get((int) (-1 - code));
  }

  @Override
  public Optional<ValueType> variableType(String name) {
    return Optional.ofNullable(trace.variables().get(name)).map(Variable::type);
  }

  @Override
  public Optional<ValueType> fieldType(String name) {
    return Optional.ofNullable(trace.fields().get(name)).map(Field::type);
  }

  private record VariableSlice(Variable variable, int offset, int size) implements Assignments {
    @Override
    public int state(int index) {
      return variable.state(offset + index);
    }

    @Override
    public long value(int index) {
      return variable.value(offset + index);
    }
  }
}

package io.cutcheck.view.summary;

import io.cutcheck.query.fit.LeastSkew;
import io.cutcheck.trace.Field;
import io.cutcheck.trace.Labels;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import io.cutcheck.view.summary.RunSummary.ClockRange;
import io.cutcheck.view.summary.RunSummary.ClockSpan;
import io.cutcheck.view.summary.RunSummary.FieldUse;
import io.cutcheck.view.summary.RunSummary.MapUse;
import io.cutcheck.view.summary.RunSummary.Role;
import io.cutcheck.view.summary.RunSummary.VariableUse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Computes a {@link RunSummary}, in a pass over each column of the trace. */
final class RunSummarizer {
  private static final String ROLE = "role";

  private final Trace trace;
  private final int processCount;
  private final Optional<Variable> roleVariable;
  private final List<String> roleOfProcess;

  RunSummarizer(Trace trace) {
    this.trace = trace;
    processCount = trace.processNames().size();
    roleVariable = Optional.ofNullable(trace.variables().get(ROLE)).filter(this::isFixedString);
    roleOfProcess = IntStream.range(0, processCount).mapToObj(this::roleOf).toList();
  }

  /** A role that changes, as from follower to leader, says little about what a process is. */
  private boolean isFixedString(Variable variable) {
    return variable.type() == ValueType.STRING
        && IntStream.range(0, processCount)
            .allMatch(process -> variable.first(process + 1) - variable.first(process) <= 1);
  }

  private String roleOf(int process) {
    int last = trace.events().countOf(process);
    return roleVariable
        .map(variable -> trace.strings().get(variable.valueAt(process, last)))
        .orElseGet(() -> trace.processNames().get(process).replaceAll("\\d+", "*"));
  }

  RunSummary summarize() {
    List<FieldUse> fields = trace.fields().values().stream().map(this::useOf).toList();
    Optional<String> kindField = MessageKinds.chooseField(fields);
    return new RunSummary(
        processCount,
        trace.events().count(),
        trace.messages().count(),
        trace.sealed(),
        trace.warnings(),
        roleVariable.map(Variable::name),
        roles(),
        trace.variables().values().stream().map(this::useOf).toList(),
        trace.maps().values().stream().map(this::useOf).toList(),
        kindField,
        MessageKinds.count(trace, kindField),
        fields,
        labels(),
        clocks());
  }

  private List<Role> roles() {
    var members = new TreeMap<String, List<Integer>>();
    for (int process = 0; process < processCount; process++) {
      members.computeIfAbsent(roleOfProcess.get(process), _ -> new ArrayList<>()).add(process);
    }
    var roles = new ArrayList<Role>();
    members.forEach(
        (name, processes) ->
            roles.add(
                new Role(
                    name,
                    processes.stream().map(trace.processNames()::get).toList(),
                    processes.stream().mapToInt(trace.events()::countOf).sum())));
    return roles;
  }

  private VariableUse useOf(Variable variable) {
    int count = variable.first(processCount);
    ValueRange values = range(variable.type(), count, _ -> true, variable::value);
    return use(variable.name(), values, variable::first);
  }

  private MapUse useOf(MapVariable map) {
    ValueRange values =
        range(map.type(), map.changeCount(), change -> !map.isRemoval(change), map::value);
    ValueRange keys =
        map.hasIntegerKeys()
            ? range(ValueType.INTEGER, map.keyCount(), _ -> true, map::keyInteger)
            : range(ValueType.STRING, map.keyCount(), _ -> true, map::keyCode);
    long mostKeys = useOf(map.sizes()).values().greatest();
    return new MapUse(use(map.name(), values, map::first), keys, map.keyCount(), mostKeys);
  }

  private FieldUse useOf(Field field) {
    ValueRange values = range(field.type(), field.size(), _ -> true, field::value);
    return new FieldUse(field.name(), values, field.size());
  }

  private VariableUse use(String name, ValueRange values, IntUnaryOperator firstChange) {
    int[] setters =
        IntStream.range(0, processCount)
            .filter(
                process -> firstChange.applyAsInt(process) < firstChange.applyAsInt(process + 1))
            .toArray();
    List<String> roles =
        IntStream.of(setters).mapToObj(roleOfProcess::get).distinct().sorted().toList();
    return new VariableUse(
        name, values, setters.length, roles, firstChange.applyAsInt(processCount));
  }

  private Optional<ValueRange> labels() {
    Labels labels = trace.labels();
    int events = trace.events().count();
    return Optional.of(range(ValueType.STRING, events, e -> labels.codeOf(e) != 0, labels::codeOf))
        .filter(range -> range.distinct() > 0);
  }

  private Optional<ClockRange> clocks() {
    Timestamps times = trace.timestamps();
    int[] timed = IntStream.range(0, trace.events().count()).filter(times::has).toArray();
    if (timed.length == 0) {
      return Optional.empty();
    }
    if (times.firstIncomparable() >= 0) {
      return Optional.of(new ClockRange(timed.length, Optional.empty()));
    }
    int first = timed[0];
    int last = timed[0];
    for (int event : timed) {
      first = times.compare(event, first) < 0 ? event : first;
      last = times.compare(event, last) > 0 ? event : last;
    }
    LeastSkew least = LeastSkew.of(trace);
    Optional<String> evidence =
        least.earlier() == LeastSkew.NONE ? Optional.empty() : Optional.of(least.describe(trace));
    var span =
        new ClockSpan(
            times.exact(first), times.exact(last), least.skew().stripTrailingZeros(), evidence);
    return Optional.of(new ClockRange(timed.length, Optional.of(span)));
  }

  private ValueRange range(
      ValueType type, int count, IntPredicate filter, IntToLongFunction value) {
    return ValueRange.of(type, trace.strings(), count, filter, value);
  }
}

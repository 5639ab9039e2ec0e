package io.cutcheck.detect.history;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Model;
import io.cutcheck.trace.ValueType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A suite's own model. A <em>frame</em> has its variables, and then a step's arguments. */
final class ModelMachine implements Machine {
  private record CompiledStep(
      ToLongFunction<long[]> condition, List<ToLongFunction<long[]>> values, boolean onlyLooks) {}

  private final Model model;
  private final Operations all;
  private final int[] operations;
  private final CompiledStep[] steps;
  private final StateTable states = new StateTable();
  private final long[] frame;
  private final int variables;
  private int cost = 8;

  ModelMachine(Model model, Operations all, int[] operations) {
    this.model = model;
    this.all = all;
    this.operations = operations;
    this.variables = model.variables().size();
    this.frame = new long[variables + all.width()];
    Map<String, CompiledStep> byName = new HashMap<>();
    this.steps =
        IntStream.of(operations)
            .mapToObj(row -> byName.computeIfAbsent(all.shape(row).name(), this::compile))
            .toArray(CompiledStep[]::new);
  }

  private CompiledStep compile(String name) {
    Model.Step step = model.step(name).orElseThrow();
    var compiler = new ModelCompiler(Lists.concat(model.variables(), step.arguments()), all.codes);
    List<Expr> values =
        Lists.map(
            model.variables(),
            it -> step.changes().getOrDefault(it, new Expr.KeyName(it, step.condition().span())));
    long size =
        Lists.concat(values, List.of(step.condition())).stream().flatMap(Expr::descendants).count();
    cost = Math.max(cost, 8 + (int) size);
    return new CompiledStep(
        compiler.compile(step.condition()),
        Lists.map(values, compiler::compile),
        step.changes().isEmpty());
  }

  @Override
  public long start() {
    var compiler = new ModelCompiler(List.of(), all.codes);
    return states.numberOf(
        model.initial().stream()
            .mapToLong(it -> compiler.compile(it).applyAsLong(frame))
            .toArray());
  }

  @Override
  public long after(long state, int operation) {
    System.arraycopy(states.get(state), 0, frame, 0, variables);
    for (int place = 0; place < all.width(); place++) {
      frame[variables + place] = all.argument(operations[operation], place);
    }
    CompiledStep step = steps[operation];
    try {
      if (step.condition.applyAsLong(frame) == 0) {
        return REFUSED;
      } else if (step.onlyLooks) {
        return state;
      }
      long[] next = new long[variables];
      Arrays.setAll(next, at -> step.values.get(at).applyAsLong(frame));
      return states.numberOf(next);
    } catch (ArithmeticException e) {
      throw new ValueOverflow(operations[operation], e);
    }
  }

  @Override
  public boolean onlyLooks(int operation) {
    return steps[operation].onlyLooks;
  }

  @Override
  public boolean areAlike(int one, int other) {
    return all.shape(operations[one]).name().equals(all.shape(operations[other]).name())
        && all.compareArguments(operations[one], operations[other]) == 0;
  }

  @Override
  public Object effectOf(int operation) {
    int row = operations[operation];
    return List.of(
        all.shape(row).name(),
        LongStream.range(0, all.width()).map(at -> all.argument(row, (int) at)).boxed().toList());
  }

  @Override
  public boolean isFinite() {
    return !model.hasArithmetic();
  }

  @Override
  public int cost(long state) {
    return cost;
  }

  @Override
  public String describe(long state) {
    return IntStream.range(0, variables)
        .mapToObj(
            at -> model.variables().get(at) + " = " + all.spell(states.get(state)[at], typeOf(at)))
        .collect(Collectors.joining(", "));
  }

  private ValueType typeOf(int variable) {
    return switch (model.initial().get(variable)) {
      case Expr.StringLiteral _ -> ValueType.STRING;
      case Expr.BooleanLiteral _ -> ValueType.BOOLEAN;
      default -> ValueType.INTEGER;
    };
  }
}

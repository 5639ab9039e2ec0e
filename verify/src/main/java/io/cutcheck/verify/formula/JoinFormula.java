package io.cutcheck.verify.formula;

import io.cutcheck.query.Lists;
import io.cutcheck.verify.column.StepTable;
import io.cutcheck.verify.order.Precedence;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An expression whose names and reads are resolved against one run. Every value is a {@code long}:
 * false is 0, true is 1, and a string is its code. Formulas that are equal have equal values.
 */
public sealed interface JoinFormula {
  /** The function that gives a message or a key its own number. */
  IntToLongFunction ITSELF = member -> member;

  record Constant(long value) implements JoinFormula {
    public static final JoinFormula FALSE = new Constant(0);
    public static final JoinFormula TRUE = new Constant(1);
  }

  /** A step function of a state: a variable at key 0, or a map's entry at its key's number. */
  record Read(StatePath state, StepTable table, JoinFormula key) implements JoinFormula {
    public boolean isEntry() {
      return !(key instanceof Constant);
    }

    /** Whether it is an entry whose key is just this name. */
    public boolean isAt(Name name) {
      return key instanceof Attribute it
          && it.name.equals(name)
          && it.function instanceof KeyTranslation;
    }
  }

  /** A function of the message or key that the name stands for. */
  record Attribute(Name name, IntToLongFunction function) implements JoinFormula {}

  /** The number of a state's process, or of the state within it. */
  record Position(StatePath state, Axis axis) implements JoinFormula {}

  /** Stands for all the positions of a chain from the state's past label to its future one. */
  record Time(StatePath state, Precedence order, int chain) implements JoinFormula {}

  /** A function of a value. Its results lie between the two bounds. */
  record Apply(LongUnaryOperator function, JoinFormula operand, long least, long greatest)
      implements JoinFormula {}

  record Operation(Operator operator, List<JoinFormula> operands) implements JoinFormula {}

  record Before(StatePath earlier, StatePath later) implements JoinFormula {}

  /** Whether the cut has got as far as the state. */
  record Reached(StatePath state) implements JoinFormula {}

  /** Folds the value over the bindings of the names that meet all conjuncts. Over none it is 0. */
  record Aggregate(Fold fold, Block members, JoinFormula value) implements JoinFormula {}

  enum Axis {
    PROCESS,
    STATE
  }

  /** {@code AND} and {@code OR} take any number of operands, and a divisor is a constant. */
  enum Operator {
    AND,
    OR,
    NOT,
    EQUAL,
    NOT_EQUAL,
    LESS,
    AT_MOST,
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    REMAINDER,
    ABS,
    MIN,
    MAX,
    CHOICE
  }

  /** {@code ANY} is the maximum of the value 1. */
  enum Fold {
    ANY,
    SUM,
    MIN,
    MAX
  }

  static JoinFormula of(Operator operator, JoinFormula... operands) {
    return new Operation(operator, List.of(operands));
  }

  /** An {@code and} or {@code or}, with those of its own kind inside it flattened. */
  static JoinFormula junction(Operator operator, List<JoinFormula> operands) {
    List<JoinFormula> parts = Lists.flatMap(operands, it -> it.parts(operator));
    if (parts.isEmpty()) {
      return operator == Operator.AND ? Constant.TRUE : Constant.FALSE;
    }
    return parts.size() == 1 ? parts.getFirst() : new Operation(operator, parts);
  }

  static JoinFormula any(Block members) {
    return new Aggregate(Fold.ANY, members, Constant.TRUE);
  }

  static JoinFormula member(Name name) {
    return new Attribute(name, ITSELF);
  }

  /** Compares two states along one axis. */
  static JoinFormula compare(Operator operator, Axis axis, StatePath left, StatePath right) {
    return of(operator, new Position(left, axis), new Position(right, axis));
  }

  /** The operands of an {@code and} or an {@code or}; anything else is its own only part. */
  default List<JoinFormula> parts(Operator junction) {
    if (this instanceof Operation it && it.operator == junction) {
      return it.operands;
    }
    return equals(junction == Operator.AND ? Constant.TRUE : Constant.FALSE)
        ? List.of()
        : List.of(this);
  }

  /** The opposite of a condition. */
  default JoinFormula negated() {
    if (this instanceof Constant(long value)) {
      return new Constant(1 - value);
    }
    if (!(this instanceof Operation(Operator operator, List<JoinFormula> operands))) {
      return of(Operator.NOT, this);
    }
    return switch (operator) {
      case AND -> junction(Operator.OR, Lists.map(operands, JoinFormula::negated));
      case OR -> junction(Operator.AND, Lists.map(operands, JoinFormula::negated));
      case NOT -> operands.getFirst();
      case EQUAL -> new Operation(Operator.NOT_EQUAL, operands);
      case NOT_EQUAL -> new Operation(Operator.EQUAL, operands);
      case LESS -> of(Operator.AT_MOST, operands.getLast(), operands.getFirst());
      case AT_MOST -> of(Operator.LESS, operands.getLast(), operands.getFirst());
      default -> of(Operator.NOT, this);
    };
  }

  /** The formulas directly inside this one. */
  default List<JoinFormula> operands() {
    return switch (this) {
      case Read it -> List.of(it.key);
      case Apply it -> List.of(it.operand);
      case Aggregate it -> Lists.concat(it.members.conjuncts(), List.of(it.value));
      default -> List.of();
    };
  }

  /** Whether this formula, or one inside it, passes the test. */
  default boolean contains(Predicate<JoinFormula> test) {
    if (test.test(this)) {
      return true;
    }
    List<JoinFormula> operands = operands();
    for (int at = 0, count = operands.size(); at < count; at++) {
      if (operands.get(at).contains(test)) {
        return true;
      }
    }
    return false;
  }

  /** This formula and all inside it, each after its operands. */
  default Stream<JoinFormula> flattened() {
    List<JoinFormula> all = new ArrayList<>();
    addFlattened(all);
    return all.stream();
  }

  private void addFlattened(List<JoinFormula> all) {
    for (JoinFormula operand : operands()) {
      operand.addFlattened(all);
    }
    all.add(this);
  }

  default boolean hasAggregate() {
    return contains(Aggregate.class::isInstance);
  }

  /** Whether its value may depend on more of the cut than what its names stand for. */
  default boolean readsCut() {
    return contains(it -> it instanceof Aggregate || it instanceof Reached);
  }

  /** The names that it reads and does not bind, as a new set. */
  default Set<Name> names() {
    Set<Name> names = LinkedHashSet.newLinkedHashSet(3);
    addNames(names);
    return names;
  }

  private void addNames(Set<Name> outer) {
    Set<Name> names = this instanceof Aggregate ? LinkedHashSet.newLinkedHashSet(3) : outer;
    List<JoinFormula> operands = operands();
    for (int at = 0, count = operands.size(); at < count; at++) {
      operands.get(at).addNames(names);
    }
    switch (this) {
      case Constant _, Apply _, Operation _ -> {}
      case Read it -> names.add(it.state.name());
      case Attribute it -> names.add(it.name);
      case Position it -> names.add(it.state.name());
      case Time it -> names.add(it.state.name());
      case Reached it -> names.add(it.state.name());
      case Before it -> names.addAll(List.of(it.earlier.name(), it.later.name()));
      case Aggregate it -> {
        it.members.names().forEach(names::remove);
        outer.addAll(names);
      }
    }
  }

  /** Replaces the outermost parts for which the function returns another, except in aggregates. */
  default JoinFormula rewritten(UnaryOperator<JoinFormula> change) {
    JoinFormula changed = change.apply(this);
    if (changed != this) {
      return changed;
    }
    return switch (this) {
      case Read it -> new Read(it.state, it.table, it.key.rewritten(change));
      case Apply it -> new Apply(it.function, it.operand.rewritten(change), it.least, it.greatest);
      case Operation it ->
          new Operation(it.operator, Lists.map(it.operands, o -> o.rewritten(change)));
      default -> this;
    };
  }
}

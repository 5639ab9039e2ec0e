package io.cutcheck.verify.formula;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Constant;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operation;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.limits.CheckerLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;

/**
 * Rewrites a condition as an {@code or} of blocks, each "some binding of these names meets these
 * conjuncts". It pulls quantifiers out, and distributes an {@code or} whose operands lead to
 * different joins. What it leaves stays whole, as a conjunct.
 */
public record BlockExpander(IntSupplier newNumber, Meter meter) {
  /** How many minima and maxima may be pulled out of one comparison. */
  private static final int MOST_EXTREMES = 2;

  private static final int STEPS_PER_CONDITION = 100;

  /** Each operand of an outermost {@code or} has blocks of its own. */
  public List<Block> of(JoinFormula predicate) {
    return Lists.flatMap(predicate.parts(Operator.OR), disjunct -> expand(disjunct, MOST_EXTREMES));
  }

  /** The blocks whose members are between them those of this one, which may now repeat. */
  public List<Block> of(Block block) {
    List<Block> blocks = List.of(new Block(block.names(), List.of()));
    for (JoinFormula conjunct : block.conjuncts()) {
      List<Block> expanded = product(blocks, expand(conjunct, MOST_EXTREMES));
      boolean fits =
          expanded.size() <= CheckerLimits.BLOCKS
              && Lists.all(expanded, it -> it.names().size() <= CheckerLimits.BLOCK_NAMES);
      blocks = fits ? expanded : product(blocks, List.of(Block.of(conjunct)));
    }
    return blocks;
  }

  private List<Block> expand(JoinFormula condition, int extremes) {
    meter.charge(STEPS_PER_CONDITION);
    if (condition instanceof Aggregate it && it.fold() == Fold.ANY) {
      return of(it.members());
    }
    if (!(condition instanceof Operation(Operator operator, List<JoinFormula> operands))) {
      return List.of(Block.of(condition));
    }
    if (operator == Operator.AND) {
      return of(Block.of(condition));
    }
    if (operator == Operator.OR) {
      List<Block> blocks = Lists.flatMap(operands, it -> expand(it, extremes));
      return Lists.any(blocks, BlockExpander::isJoin) ? blocks : List.of(Block.of(condition));
    }
    if ((operator == Operator.LESS || operator == Operator.AT_MOST)
        && operands.getFirst().equals(new Constant(operator == Operator.LESS ? 1 : 2))
        && operands.getLast() instanceof Aggregate count
        && countsByValue(count)) {
      return of(twoOf(count.members()));
    }
    if (extremes > 0 && (operator == Operator.LESS || operator == Operator.AT_MOST)) {
      Optional<Aggregate> extreme =
          helpfulExtreme(operands.getLast(), true)
              .or(() -> helpfulExtreme(operands.getFirst(), false));
      if (extreme.isPresent()) {
        return someMember(extreme.get(), condition, extremes - 1);
      }
      Optional<Aggregate> hindering =
          helpfulExtreme(operands.getLast(), false)
              .or(() -> helpfulExtreme(operands.getFirst(), true))
              .filter(
                  it ->
                      Lists.any(
                          it.members().names(),
                          name -> !(name instanceof Name.States s && s.isCurrent())))
              .filter(_ -> condition.flattened().filter(Aggregate.class::isInstance).count() == 1);
      if (hindering.isPresent()) {
        return List.of(everyMember(hindering.get(), condition));
      }
    }
    return List.of(Block.of(condition));
  }

  /** Whether it counts the processes whose variable equals an outer value. */
  private static boolean countsByValue(Aggregate count) {
    List<Name> names = count.members().names();
    return count.fold() == Fold.SUM
        && count.value().equals(Constant.TRUE)
        && names.size() == 1
        && names.getFirst() instanceof Name.States name
        && name.isCurrent()
        && Lists.none(count.members().conjuncts(), JoinFormula::hasAggregate)
        && !linkedValues(count.members()).isEmpty();
  }

  /** The variables of the block's one name that must equal something that does not read it. */
  private static List<JoinFormula> linkedValues(Block members) {
    Name name = members.names().getFirst();
    return members.conjuncts().stream()
        .filter(it -> it instanceof Operation link && link.operator() == Operator.EQUAL)
        .filter(link -> Lists.any(link.operands(), side -> !side.names().contains(name)))
        .flatMap(link -> link.operands().stream())
        .filter(it -> it instanceof Read read && !read.isEntry() && it.names().contains(name))
        .toList();
  }

  /** Two different members of a block with one name, of processes. */
  private Block twoOf(Block members) {
    var one = (Name.States) members.names().getFirst();
    Name other =
        new Name.States(newNumber.getAsInt(), one.written().second(), one.tense(), one.processes());
    var renaming = new NameMatch(Map.of(one, other));
    List<JoinFormula> more = new ArrayList<>(renaming.in(members.conjuncts()));
    linkedValues(members)
        .forEach(it -> more.add(JoinFormula.of(Operator.EQUAL, it, renaming.in(it))));
    more.add(
        JoinFormula.compare(
            Operator.NOT_EQUAL, JoinFormula.Axis.PROCESS, StatePath.of(one), StatePath.of(other)));
    return members.and(new Block(List.of(other), more));
  }

  /** Whether the block has names of its own, or a conjunct by which a table can be hashed. */
  private static boolean isJoin(Block block) {
    return !block.names().isEmpty()
        || block.conjuncts().stream()
            .filter(
                it ->
                    it instanceof Read
                        || it instanceof Operation operation
                            && operation.operator() == Operator.EQUAL)
            .anyMatch(link -> link.names().size() > 1);
  }

  /** A maximum that makes the sum large, or a minimum that makes it small, if that is wanted. */
  private static Optional<Aggregate> helpfulExtreme(JoinFormula sum, boolean large) {
    if (sum instanceof Operation(Operator operator, List<JoinFormula> operands)
        && (operator == Operator.ADD || operator == Operator.SUBTRACT)) {
      return helpfulExtreme(operands.getFirst(), large)
          .or(() -> helpfulExtreme(operands.getLast(), large == (operator == Operator.ADD)));
    }
    return sum instanceof Aggregate it && it.fold() == (large ? Fold.MAX : Fold.MIN)
        ? Optional.of(it)
        : Optional.empty();
  }

  /** The comparison is true of such an extreme if it is of some member; or of 0, with no member. */
  private List<Block> someMember(Aggregate extreme, JoinFormula comparison, int extremes) {
    JoinFormula ofMember = comparison.rewritten(it -> it == extreme ? extreme.value() : it);
    JoinFormula ofZero = comparison.rewritten(it -> it == extreme ? Constant.FALSE : it);
    Block none = Block.of(JoinFormula.any(extreme.members()).negated());
    List<Block> blocks = new ArrayList<>(product(List.of(none), expand(ofZero, extremes)));
    blocks.addAll(product(of(extreme.members()), expand(ofMember, extremes)));
    return blocks;
  }

  /**
   * Of the other kind of extreme, it must be true of every member. One that fails closes a case.
   */
  private static Block everyMember(Aggregate extreme, JoinFormula comparison) {
    JoinFormula fails = comparison.rewritten(it -> it == extreme ? extreme.value() : it).negated();
    JoinFormula ofZero = comparison.rewritten(it -> it == extreme ? Constant.FALSE : it);
    return new Block(
        List.of(),
        List.of(
            JoinFormula.any(extreme.members().and(Block.of(fails))).negated(),
            JoinFormula.of(Operator.OR, ofZero, JoinFormula.any(extreme.members()))));
  }

  private static List<Block> product(List<Block> left, List<Block> right) {
    return Lists.flatMap(left, one -> Lists.map(right, one::and));
  }
}

package io.cutcheck.verify.join;

import io.cutcheck.query.Lists;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.formula.Block;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads from a plan the order in which to bind a block's names. */
final class BindingOrder {
  private BindingOrder() {}

  /**
   * The names that the plan has come first. The others come as written, except that a key follows
   * the state whose keys it ranges over.
   */
  static List<Name> of(Block block, JoinPlan plan) {
    List<Name> order = new ArrayList<>();
    for (JoinPlan.Name planned : Lists.flatMap(plan.loops(), loop -> loop)) {
      for (Name name : block.names()) {
        if (planned.equals(name.written()) && !order.contains(name)) {
          order.add(name);
        }
      }
    }
    for (Name name : block.names()) {
      if (order.contains(name)) {
        continue;
      }
      int place = 0;
      while (place < order.size() && neededEntry(order.get(place), name, block).isEmpty()) {
        place++;
      }
      order.add(Math.min(place + 1, order.size()), name);
    }
    return order;
  }

  /**
   * Adds the processes that the block names outright, as early as they can come without making the
   * first scan a second one.
   */
  static List<Name> withNamedProcesses(Block block, List<Name> given) {
    List<Name> order = new ArrayList<>(given);
    for (Name named : JoinFormula.any(block).names()) {
      boolean isFirst = order.isEmpty() || neededEntry(named, order.getFirst(), block).isPresent();
      boolean pairs = order.size() > 1 && pairing(order.get(0), order.get(1), block).isPresent();
      order.add(isFirst && !pairs ? 0 : pairs ? 2 : 1, named);
    }
    return order;
  }

  /** A conjunct by which two names, a state and a key in either order, are bound together. */
  static Optional<Read> pairing(Name one, Name other, Block block) {
    return neededEntry(one, other, block).or(() -> neededEntry(other, one, block));
  }

  private static Optional<Read> neededEntry(Name state, Name key, Block block) {
    return rarestEntry(
        block,
        it -> state instanceof Name.States && it.state().name().equals(state) && it.isAt(key));
  }

  /** Of the conjuncts that are a map's entry and pass the test, the one with the fewest holders. */
  static Optional<Read> rarestEntry(Block block, Predicate<Read> test) {
    Read rarest = null;
    for (JoinFormula conjunct : block.conjuncts()) {
      if (conjunct instanceof Read read
          && read.isEntry()
          && test.test(read)
          && (rarest == null || read.table().processes.length < rarest.table().processes.length)) {
        rarest = read;
      }
    }
    return Optional.ofNullable(rarest);
  }
}

package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.MapRef;
import io.cutcheck.query.Relation;
import io.cutcheck.verify.ground.Bindings.State;
import io.cutcheck.verify.ground.DomainMembers.Member;
import io.cutcheck.verify.ground.LoopPlan.Condition;
import io.cutcheck.verify.ground.LoopPlan.Loop;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import io.cutcheck.verify.term.GroundTerm.Local;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * The members of one loop, indexed so that an inner loop skips those that can't match the names
 * around it. An equality is a hash join. An expression that reads a process only at some keys is
 * the same on all processes that never have them, so one of those can answer for all.
 */
final class MemberLookup {
  private final Grounding grounding;
  private final String name;
  private final List<Member> members;
  private final List<Function<Bindings, List<Member>>> lookups = new ArrayList<>();

  MemberLookup(
      Grounding grounding,
      Expr.Aggregate aggregate,
      Loop loop,
      boolean isInnermost,
      List<Member> members) {
    this.grounding = grounding;
    this.name = loop.name();
    this.members = members;
    boolean ofProcesses =
        loop.domain() instanceof Domain.Processes || loop.domain() instanceof Domain.ProcessPairs;
    for (Condition condition : loop.joining()) {
      if (condition.expr() instanceof Expr.Comparison it
          && it.relation() == (condition.negated() ? Relation.NOT_EQUAL : Relation.EQUAL)) {
        addHashJoin(it.left(), it.right());
        addHashJoin(it.right(), it.left());
      }
      if (ofProcesses) {
        addKeyLookup(
            condition.expr(),
            (_, without) -> grounding.all(List.of(condition), without).max() == 0,
            false);
      }
    }
    Expr body = aggregate.body();
    if (ofProcesses && isInnermost && aggregate.fold() == Fold.SUM) {
      addKeyLookup(
          body, (_, without) -> Constant.ZERO.equals(grounding.ground(body, without)), false);
    } else if (loop.domain() instanceof Domain.Processes
        && isInnermost
        && (aggregate.fold() == Fold.MIN || aggregate.fold() == Fold.MAX)
        && loop.joining().isEmpty()) {
      addKeyLookup(body, (member, _) -> member.selected.min() == 1, true);
    }
  }

  /** The shortest list that has every member that can match. */
  List<Member> candidates(Bindings outer) {
    List<Member> fewest = members;
    for (int i = 0; i < lookups.size() && fewest.size() > 1; i++) {
      List<Member> found = lookups.get(i).apply(outer);
      fewest = found.size() < fewest.size() ? found : fewest;
    }
    return fewest;
  }

  /** Only members whose side is the same at every cut are indexed. A key may be read as text. */
  private void addHashJoin(Expr side, Expr other) {
    if (NameUses.of(other).contains(name) || !NameUses.of(side).equals(List.of(name))) {
      return;
    }
    Long2ObjectMap<List<Member>> byValue = new Long2ObjectOpenHashMap<>();
    for (Member member : members) {
      GroundTerm value = grounding.ground(side, new Bindings(name, member.value, null));
      if (!(value instanceof Constant)) {
        return;
      }
      byValue.computeIfAbsent(value.min(), _ -> new ArrayList<>(2)).add(member);
    }
    lookups.add(
        outer -> {
          Bindings sample = new Bindings(name, members.getFirst().value, outer);
          if (grounding.isKeyAsText(side, other, sample)) {
            return members;
          }
          GroundTerm wanted = grounding.comparand(other, side, sample);
          if (!(wanted instanceof Local local)) {
            return wanted instanceof Constant
                ? byValue.getOrDefault(wanted.min(), List.of())
                : members;
          }
          grounding.meter.charge(4L * local.pieces());
          List<Member> found = new ArrayList<>();
          new LongLinkedOpenHashSet(local.values(), local.first(), local.pieces())
              .forEach(value -> found.addAll(byValue.getOrDefault(value, List.of())));
          return found;
        });
  }

  /**
   * Visits only the processes that ever have a key that the expression reads.
   *
   * @param speaksForRest whether that is enough, given a member that has none of the keys
   * @param keepsOne whether that member is visited too
   */
  private void addKeyLookup(
      Expr expr, BiPredicate<Member, Bindings> speaksForRest, boolean keepsOne) {
    List<Expr> reads =
        NameUses.uses(expr).stream()
            .filter(use -> use.name().equals(name))
            .map(NameUses.Use::reader)
            .toList();
    if (reads.isEmpty()
        || NameUses.hasAggregate(expr)
        || !reads.stream().allMatch(it -> it instanceof Expr.MapEntry || it instanceof Expr.HasKey)
        || reads.stream().anyMatch(it -> NameUses.of(it.children().getFirst()).contains(name))) {
      return;
    }
    Member[] byProcess = new Member[grounding.run.processes()];
    members.forEach(member -> byProcess[processOf(member)] = member);
    // If the keys are all that it reads of any name, one answer serves for all outer members.
    boolean asksOnce =
        !keepsOne
            && NameUses.uses(expr).size()
                == reads.stream().mapToInt(it -> NameUses.uses(it).size()).sum();
    boolean[] hasSpoken = {false};
    lookups.add(
        outer -> {
          BitSet holders = new BitSet();
          for (Expr read : reads) {
            if (!addHolders(read, outer, holders)) {
              return members;
            }
          }
          if (!hasSpoken[0]) {
            Member other =
                members.stream().filter(it -> !holders.get(processOf(it))).findFirst().orElse(null);
            if (other == null
                || !speaksForRest.test(other, new Bindings(name, other.value, outer))) {
              return members;
            }
            holders.set(processOf(other), keepsOne);
            hasSpoken[0] = asksOnce;
          }
          List<Member> found = new ArrayList<>(4);
          for (int at = holders.nextSetBit(0); at >= 0; at = holders.nextSetBit(at + 1)) {
            if (byProcess[at] != null) {
              found.add(byProcess[at]);
            }
          }
          return found;
        });
  }

  /** False if the key depends on the cut. */
  private boolean addHolders(Expr read, Bindings outer, BitSet holders) {
    MapRef map = read instanceof Expr.MapEntry entry ? entry.map() : ((Expr.HasKey) read).map();
    ChangesByKey index = grounding.states.map(map.map()).orElse(null);
    if (index == null) {
      return true;
    }
    OptionalInt key = grounding.constantKey(index, read.children().getFirst(), outer);
    if (key.isPresent()) {
      IntArrayList ofKey = index.holders(key.getAsInt());
      grounding.meter.charge(4L * ofKey.size());
      ofKey.forEach(holders::set);
    }
    return key.isPresent();
  }

  private static int processOf(Member member) {
    return ((State) member.value).process();
  }
}

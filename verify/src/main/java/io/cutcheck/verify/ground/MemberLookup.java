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
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The members of one loop, indexed so that an inner loop skips those that can't match the names
 * around it. An equality is a hash join. A condition that needs a key to be present visits only the
 * processes that ever have that key.
 */
final class MemberLookup {
  private final Grounding grounding;
  private final String name;
  private final List<Member> members;
  private final List<Function<Bindings, List<Member>>> lookups = new ArrayList<>();

  MemberLookup(Grounding grounding, Expr.Aggregate aggregate, Loop loop, List<Member> members) {
    this.grounding = grounding;
    this.name = loop.name();
    this.members = members;
    for (Condition condition : loop.joining()) {
      if (condition.expr() instanceof Expr.Comparison it) {
        boolean equal =
            it.relation() == (condition.negated() ? Relation.NOT_EQUAL : Relation.EQUAL);
        for (Expr side : List.of(it.left(), it.right())) {
          Expr other = side == it.left() ? it.right() : it.left();
          if (!NameUses.of(other).contains(name)) {
            if (equal && NameUses.of(side).equals(List.of(name))) {
              addHashJoin(side, other);
            } else if (side instanceof Expr.MapEntry entry) {
              addKeyLookup(
                  loop, entry.map(), entry.key(), outer -> isFalseAtZero(condition, side, outer));
            }
          }
        }
      } else if (condition.expr() instanceof Expr.HasKey it
          && it.negated() == condition.negated()) {
        addKeyLookup(loop, it.map(), it.key(), _ -> true);
      }
    }
    if (aggregate.clauses().size() == 1
        && loop.domain() instanceof Domain.Processes
        && aggregate.body() instanceof Expr.MapEntry it) {
      if (aggregate.fold() == Fold.SUM) {
        addKeyLookup(loop, it.map(), it.key(), _ -> true);
      } else if ((aggregate.fold() == Fold.MIN || aggregate.fold() == Fold.MAX)
          && loop.joining().isEmpty()) {
        addKeyLookup(loop, it.map(), it.key(), _ -> true);
        lookups.replaceAll(holders -> holders.andThen(this::withOneZero));
      }
    }
  }

  /**
   * For a minimum or maximum, one process that is always selected stands for all that lack the key.
   */
  private List<Member> withOneZero(List<Member> holders) {

    for (int i = 0; holders != members && i < Math.min(members.size(), holders.size() + 1); i++) {
      Member member = members.get(i);
      grounding.meter.charge(1 + holders.size() / 4);
      if (member.selected.min() == 1 && !holders.contains(member)) {
        return Stream.concat(holders.stream(), Stream.of(member)).toList();
      }
    }
    return members;
  }

  List<Member> all() {
    return members;
  }

  boolean isLongScan() {
    return lookups.isEmpty() && members.size() >= InequalityJoin.FEWEST_MEMBERS;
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

  /** {@code needsKey} says whether a process that never has the key can be skipped. */
  private void addKeyLookup(Loop loop, MapRef map, Expr key, Predicate<Bindings> needsKey) {
    boolean ofProcesses =
        loop.domain() instanceof Domain.Processes || loop.domain() instanceof Domain.ProcessPairs;
    ChangesByKey index = grounding.states.map(map.map()).orElse(null);
    if (!ofProcesses
        || index == null
        || !map.state().boundName().equals(Optional.of(name))
        || NameUses.of(key).contains(name)) {
      return;
    }
    Member[] byProcess = new Member[grounding.run.processes()];
    members.forEach(member -> byProcess[((State) member.value).process()] = member);
    lookups.add(
        outer -> {
          OptionalInt wanted = grounding.constantKey(index, key, outer);
          if (wanted.isEmpty()
              || !needsKey.test(new Bindings(name, members.getFirst().value, outer))) {
            return members;
          }
          IntArrayList holders = index.holders(wanted.getAsInt());
          grounding.meter.charge(4L * holders.size());
          List<Member> found = new ArrayList<>(holders.size());
          for (int i = 0; i < holders.size(); i++) {
            if (byProcess[holders.getInt(i)] != null) {
              found.add(byProcess[holders.getInt(i)]);
            }
          }
          return found;
        });
  }

  private boolean isFalseAtZero(Condition condition, Expr side, Bindings bindings) {
    Expr.Comparison it = (Expr.Comparison) condition.expr();
    boolean onLeft = side == it.left();
    GroundTerm other = grounding.comparand(onLeft ? it.right() : it.left(), side, bindings);
    GroundTerm atZero =
        grounding.compare(
            it.relation(), onLeft ? Constant.ZERO : other, onLeft ? other : Constant.ZERO);
    return condition.negated() ? atZero.min() == 1 : atZero.max() == 0;
  }
}

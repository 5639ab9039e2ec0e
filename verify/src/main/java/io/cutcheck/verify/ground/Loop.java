package io.cutcheck.verify.ground;

import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The loop over one name. It lists once all that the name can stand for at any cut, but for what
 * its own conjuncts never select. Members that the aggregate can't tell apart are listed as one.
 */
final class Loop {
  final Name name;
  final LoopVariable variable;
  final LongList members = new LongArrayList();

  /** By a member's place in the list, whether it meets the conjuncts that use only this name. */
  final List<GroundTerm> selected = new ArrayList<>();

  private final Grounding grounding;
  private final List<JoinFormula> own = new ArrayList<>();
  private final Template[] ownTests;
  private final Template[] joiningTests;
  private final MemberLookup lookup;

  /** Null for keys, and for states at the cut. */
  private final MemberGroups groups;

  private boolean isListed;

  /** The conjuncts use this name, and none that is bound further in. */
  Loop(
      Grounding grounding,
      Aggregate aggregate,
      Name name,
      List<JoinFormula> conjuncts,
      Set<Name> scope,
      boolean isInnermost) {
    this.grounding = grounding;
    this.name = name;
    this.variable = grounding.variable(name);
    groups =
        MemberGroups.suit(name) ? new MemberGroups(grounding, aggregate, name, conjuncts) : null;
    List<JoinFormula> joining = new ArrayList<>();
    // A loop over keys that runs only once would keep much, and for nothing.
    boolean keepsTests = scope.size() > 1 || !(name instanceof Name.Keys);
    conjuncts.stream()
        .filter(it -> groups == null || it != groups.end)
        .forEach(it -> (keepsTests && grounding.names.of(it).size() == 1 ? own : joining).add(it));
    ownTests = grounding.compileAll(own, Set.of(name));
    joiningTests = grounding.compileAll(joining, scope);
    lookup = new MemberLookup(grounding, this, scope);
    joining.forEach(lookup::addConjunct);
    if (scope.size() > 1) {
      aggregate.members().conjuncts().forEach(lookup::addKeysWithValue);
    }
    if (isInnermost) {
      lookup.addValue(aggregate, joining.isEmpty());
    }
  }

  /** The places of all members that can match the names further out. */
  IntList candidates() {
    if (!isListed) {
      members.clear(); // An earlier attempt may have been given up half way.
      selected.clear();
      list();
      isListed = true;
    }
    return lookup.candidates();
  }

  /** Makes the name stand for the member at this place, and says whether it meets the conjuncts. */
  GroundTerm bind(int place) {
    grounding.meter.charge(8);
    variable.member = members.getLong(place);
    return grounding.all(selected.get(place), joiningTests);
  }

  /** How often the domain has that member at the cut. */
  GroundTerm count(int place) {
    return groups == null ? Constant.ONE : groups.count(place);
  }

  private void list() {
    if (groups != null) {
      groups.list(own, this::add);
    } else if (name instanceof Name.States it) {
      IntStream.of(it.processes()).forEach(p -> add(LoopVariable.state(p, LoopVariable.AT_CUT)));
    } else if (name instanceof Name.Keys it && it.map() != null) {
      IntStream.range(0, it.map().keyCount()).forEach(this::add);
    }
  }

  /** False if its own conjuncts never select it. */
  private boolean add(long member) {
    variable.member = member;
    GroundTerm meets = grounding.all(Constant.ONE, ownTests);
    if (meets.max() != 0) {
      grounding.terms.made(0);
      members.add(member);
      selected.add(meets);
    }
    return meets.max() != 0;
  }
}

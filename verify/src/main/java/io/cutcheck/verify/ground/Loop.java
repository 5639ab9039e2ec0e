package io.cutcheck.verify.ground;

import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Constant;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
  private final Aggregate aggregate;
  private final List<JoinFormula> own = new ArrayList<>();
  private final Template[] ownTests;
  private final Template[] joiningTests;
  private final MemberLookup lookup;

  /** Null, unless the members are groups of messages. */
  private MessageGroups groups;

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
    this.aggregate = aggregate;
    this.name = name;
    this.variable = grounding.variable(name);
    List<JoinFormula> joining = new ArrayList<>();
    // A loop over keys that runs only once would keep much, and for nothing.
    boolean keepsTests = scope.size() > 1 || !(name instanceof Name.Keys);
    conjuncts.forEach(
        it -> (keepsTests && grounding.names.of(it).size() == 1 ? own : joining).add(it));
    ownTests = grounding.compileAll(own, Set.of(name));
    joiningTests = grounding.compileAll(joining, scope);
    lookup = new MemberLookup(grounding, this, scope);
    joining.forEach(lookup::addConjunct);
    if (isInnermost) {
      lookup.addValue(aggregate, joining.isEmpty());
    }
  }

  /** The places of all members that can match the names further out. */
  IntList candidates() {
    if (!isListed) {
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
    if (groups != null) {
      return groups.count(place);
    }
    return name instanceof Name.States it && it.tense() == Name.Tense.EVENT
        ? grounding.states.hasReached(members.getLong(place))
        : Constant.ONE;
  }

  private void list() {
    members.clear();
    selected.clear();
    switch (name) {
      case Name.Keys it -> {
        for (int key = 0; it.map() != null && key < it.map().keyCount(); key++) {
          add(key);
        }
      }
      case Name.Messages it -> {
        groups = new MessageGroups(grounding, aggregate, it, own);
        groups.retain(this::add);
      }
      case Name.States it when it.isCurrent() ->
          IntStream.of(it.processes())
              .forEach(p -> add(LoopVariable.state(p, LoopVariable.AT_CUT)));
      case Name.States it -> addStates(it);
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

  /**
   * Unless the aggregate adds up, a state is left out if it reads the same as the one before, which
   * is a member whenever it is.
   */
  private void addStates(Name.States states) {
    Stream<JoinFormula> tests =
        aggregate.operands().stream().filter(it -> it == aggregate.value() || !endsHistory(it));
    List<JoinFormula> reads = FreeNames.reads(name, tests);
    boolean skips =
        aggregate.fold() != Fold.SUM
            && reads.stream()
                .allMatch(
                    read ->
                        read instanceof Read it && !it.isEntry()
                            || read instanceof Position at && at.axis() == Axis.PROCESS);
    Template[] readers = grounding.compileAll(skips ? reads : List.of(), Set.of(name));
    for (int process : states.processes()) {
      List<GroundTerm> before = null;
      for (int number = states.tense() == Name.Tense.EVENT ? 1 : 0;
          number <= grounding.columns.run().length(process);
          number++) {
        variable.member = LoopVariable.state(process, number);
        List<GroundTerm> seen = grounding.termsOf(readers);
        if (!skips || !seen.equals(before)) {
          add(variable.member);
        }
        before = seen;
      }
    }
  }

  /** Whether it only says that the name's state is no later than another. */
  private boolean endsHistory(JoinFormula conjunct) {
    return conjunct instanceof JoinFormula.Operation it
        && it.operator() == Operator.AT_MOST
        && it.operands().getFirst().equals(new Position(StatePath.of(name), Axis.STATE))
        && !it.operands().getLast().names().contains(name);
  }
}

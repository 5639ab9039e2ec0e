package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Operator;
import io.cutcheck.verify.formula.JoinFormula.Position;
import io.cutcheck.verify.formula.JoinFormula.Read;
import io.cutcheck.verify.formula.MessageField;
import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.EventWeightsBuilder;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The messages or earlier states of one loop, in groups that agree on all that the aggregate reads
 * of them. A group's first member stands for it. Here a state is numbered as the event that leads
 * to it, and the states 0 come after all events.
 */
final class MemberGroups {
  private final Grounding grounding;
  private final Run run;
  private final Aggregate aggregate;
  private final Name name;
  private final LoopVariable variable;
  private final Set<JoinFormula> dividers = new HashSet<>();

  /** The conjunct at which a history ends, if the counts see to it and not the loop; else null. */
  final JoinFormula end;

  private final LongSupplier lastState;

  /** How often each member counts. */
  private final IntToLongFunction weight;

  /** Null while all are one group. */
  private List<IntArrayList> groups;

  private GroundTerm[] totals;

  /** The conjuncts are those that the loop is to test. */
  MemberGroups(Grounding grounding, Aggregate aggregate, Name name, List<JoinFormula> conjuncts) {
    this.grounding = grounding;
    this.run = grounding.columns.run();
    this.aggregate = aggregate;
    this.name = name;
    this.variable = grounding.variable(name);
    this.weight = weighs(aggregate, name) ? function(aggregate.value()) : _ -> 1;
    this.end = conjuncts.stream().filter(it -> isEnd(it, conjuncts)).findFirst().orElse(null);
    this.lastState =
        end == null ? null : grounding.states.state(((Position) end.operands().getLast()).state());
  }

  private boolean isHistory() {
    return name instanceof Name.States it && it.tense() == Name.Tense.HISTORY;
  }

  /** Whether it bounds a history by another name's state, which is said to be on its process. */
  private boolean isEnd(JoinFormula conjunct, List<JoinFormula> conjuncts) {
    StatePath own = StatePath.of(name);
    return isHistory()
        && conjunct instanceof JoinFormula.Operation it
        && it.operands().getLast() instanceof Position(StatePath last, _)
        && !last.name().equals(name)
        && it.equals(JoinFormula.compare(Operator.AT_MOST, Axis.STATE, own, last))
        && conjuncts.contains(JoinFormula.compare(Operator.EQUAL, Axis.PROCESS, own, last));
  }

  static boolean suit(Name name) {
    return name instanceof Name.Messages || name instanceof Name.States it && !it.isCurrent();
  }

  /** Whether the aggregate adds up a function of this name alone. Each then counts so often. */
  static boolean weighs(Aggregate aggregate, Name name) {
    return aggregate.fold() == Fold.SUM
        && suit(name)
        && !aggregate.value().hasAggregate()
        && aggregate.value().names().equals(Set.of(name));
  }

  /**
   * Makes the groups, and keeps those whose member passes the test, which is asked in their order.
   * Each of the name's own conjuncts drops whole groups before they are divided any further.
   */
  void list(List<JoinFormula> own, LongPredicate test) {
    if (groups == null && name instanceof Name.Messages it && !grounding.cuts.isWhole()) {
      groups = List.of(atSomeCut(it.stage()));
    }
    for (JoinFormula conjunct : own) {
      List<JoinFormula> reads = FreeNames.reads(name, Stream.of(conjunct));
      if (reads.stream().allMatch(MemberGroups::isAttribute)) {
        reads.forEach(this::divideBy);
        Template condition = grounding.compile(conjunct, Set.of(name));
        retain(_ -> condition.term().max() != 0);
      }
    }
    Stream<JoinFormula> conjuncts =
        aggregate.members().conjuncts().stream().filter(it -> it != end);
    Stream<JoinFormula> value =
        weighs(aggregate, name) ? Stream.of() : Stream.of(aggregate.value());
    FreeNames.reads(name, Stream.concat(conjuncts, value)).forEach(this::divideBy);
    retain(test);
    totals = new GroundTerm[groups.size()];
  }

  /** All the messages that are in this stage at any of the cuts, and perhaps others. */
  private IntArrayList atSomeCut(Expr.MessageStage stage) {
    grounding.meter.charge(run.messages());
    var found = new IntArrayList();
    for (int message = 0; message < run.messages(); message++) {
      if (run.isIn(run.send(message), grounding.cuts.upper())
          && !(stage == Expr.MessageStage.IN_FLIGHT
              && run.isReceived(message, grounding.cuts.lower()))) {
        found.add(message);
      }
    }
    return found;
  }

  private void retain(LongPredicate test) {
    groups =
        groups().stream().filter(it -> !it.isEmpty() && test.test(bind(it.getInt(0)))).toList();
  }

  private long bind(int number) {
    if (name instanceof Name.Messages) {
      return variable.member = number;
    }
    return variable.member =
        number < run.events()
            ? LoopVariable.state(run.processOf(number), run.number(number))
            : LoopVariable.state(number - run.events(), 0);
  }

  private List<IntArrayList> groups() {
    if (groups == null && name instanceof Name.States states) {
      var all = new IntArrayList();
      for (int process : states.processes()) {
        IntStream.range(run.first(process), run.first(process + 1)).forEach(all::add);
        if (isHistory()) {
          all.add(run.events() + process);
        }
      }
      return List.of(all);
    }
    return groups != null ? groups : List.of(grounding.columns.allMessages());
  }

  /** Whether what is read depends on the member alone. */
  private static boolean isAttribute(JoinFormula read) {
    return read instanceof Read it ? !it.isEntry() : !(read instanceof JoinFormula.Before);
  }

  private void divideBy(JoinFormula read) {
    if (dividers.add(isAttribute(read) ? read : JoinFormula.member(name))) {
      IntToLongFunction attribute = isAttribute(read) ? function(read) : JoinFormula.ITSELF;
      groups =
          groups == null && attribute instanceof MessageField field
              ? grounding.columns.messagesBy(field.name(), grounding.meter)
              : RunColumns.divide(groups(), attribute, grounding.meter);
    }
  }

  /** The formula depends on the member alone. The commonest are read without making a term. */
  private IntToLongFunction function(JoinFormula formula) {
    if (formula instanceof Attribute it) {
      return it.function();
    }
    if (formula instanceof Position(StatePath path, Axis axis)
        && axis == Axis.PROCESS
        && path.source() == StatePath.Source.RECEIVER) {
      return run::destination;
    }
    Template template = grounding.compile(formula, Set.of(name));
    return number -> {
      bind(number);
      return template.term().min();
    };
  }

  /** The weight of the members that the domain has at the cut, of the group just bound. */
  GroundTerm count(int place) {
    long first = variable.member;
    if (totals[place] == null) {
      totals[place] = total(groups.get(place));
      variable.member = first;
    }
    if (!isHistory()) {
      return totals[place];
    }
    int process = LoopVariable.processOf(first);
    return grounding.states.at(
        end == null ? LoopVariable.state(process, run.length(process)) : lastState.getAsLong(),
        totals[place]);
  }

  private GroundTerm total(IntArrayList group) {
    grounding.terms.made(group.size());
    Expr.MessageStage stage = name instanceof Name.Messages it ? it.stage() : null;
    if (stage == Expr.MessageStage.IN_FLIGHT) {
      return Traffic.of(group, weight);
    }
    var total = new EventWeightsBuilder(run, grounding.meter);
    for (int i = 0; i < group.size(); i++) {
      int member = group.getInt(i);
      int event =
          stage == null
              ? member
              : stage == Expr.MessageStage.SENT ? run.send(member) : run.receive(member);
      if (event >= run.events()) {
        total.addConstant(weight.applyAsLong(member));
      } else if (event != Run.LOST) {
        total.add(event, weight.applyAsLong(member));
      }
    }
    return total.toTerm(grounding.terms);
  }
}

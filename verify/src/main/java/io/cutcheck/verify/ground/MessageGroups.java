package io.cutcheck.verify.ground;

import io.cutcheck.query.Expr;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.formula.JoinFormula;
import io.cutcheck.verify.formula.JoinFormula.Aggregate;
import io.cutcheck.verify.formula.JoinFormula.Attribute;
import io.cutcheck.verify.formula.JoinFormula.Axis;
import io.cutcheck.verify.formula.JoinFormula.Fold;
import io.cutcheck.verify.formula.JoinFormula.Position;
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
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * The messages of one loop, in groups that agree on all that the aggregate reads of them. A group's
 * first message stands for it.
 */
final class MessageGroups {
  private final Grounding grounding;
  private final Run run;
  private final Name.Messages name;
  private final LoopVariable variable;
  private final Set<JoinFormula> dividers = new HashSet<>();

  /** How often each message counts. */
  private final IntToLongFunction weight;

  /** Null while all messages are one group. */
  private List<IntArrayList> groups;

  private GroundTerm[] counts;

  /** Each of the name's own conjuncts drops whole groups before they are divided any further. */
  MessageGroups(
      Grounding grounding, Aggregate aggregate, Name.Messages name, List<JoinFormula> own) {
    this.grounding = grounding;
    this.run = grounding.columns.run();
    this.name = name;
    this.variable = grounding.variable(name);
    boolean weighs = weighs(aggregate, name);
    this.weight = weighs ? ((Attribute) aggregate.value()).function() : _ -> 1;
    for (JoinFormula conjunct : own) {
      List<JoinFormula> reads = FreeNames.reads(name, Stream.of(conjunct));
      if (reads.stream().anyMatch(it -> attribute(it) == JoinFormula.ITSELF)) {
        continue;
      }
      reads.forEach(this::divideBy);
      Template test = grounding.compile(conjunct, Set.of(name));
      retain(message -> valueFor(test, message).max() != 0);
    }
    List<JoinFormula> seeing = weighs ? aggregate.members().conjuncts() : aggregate.operands();
    FreeNames.reads(name, seeing.stream()).forEach(this::divideBy);
  }

  /** Whether the aggregate adds up an attribute of the messages. Each then counts so often. */
  static boolean weighs(Aggregate aggregate, Name name) {
    return aggregate.fold() == Fold.SUM
        && name instanceof Name.Messages
        && aggregate.members().names().contains(name)
        && aggregate.value() instanceof Attribute it
        && it.name().equals(name);
  }

  /** A function of the message that settles what is read. */
  private IntToLongFunction attribute(JoinFormula read) {
    return switch (read) {
      case Attribute it -> it.function();
      case Position(StatePath path, Axis axis) when axis == Axis.PROCESS ->
          path.source() == StatePath.Source.SENDER
              ? message -> run.processOf(run.send(message))
              : run::destination;
      case JoinFormula.Read it when !it.isEntry() -> {
        Template value = grounding.compile(it, Set.of(name));
        yield message -> valueFor(value, message).min();
      }
      default -> JoinFormula.ITSELF;
    };
  }

  private GroundTerm valueFor(Template template, int message) {
    variable.member = message;
    return template.term();
  }

  private void divideBy(JoinFormula read) {
    IntToLongFunction attribute = attribute(read);
    if (!dividers.add(attribute == JoinFormula.ITSELF ? JoinFormula.member(name) : read)) {
      return;
    }
    groups =
        groups == null && attribute instanceof MessageField field
            ? grounding.columns.messagesBy(field.name(), grounding.meter)
            : RunColumns.divide(list(), attribute, grounding.meter);
  }

  private List<IntArrayList> list() {
    return groups != null ? groups : List.of(grounding.columns.allMessages());
  }

  /** Keeps the groups whose first message passes the test, which is asked in their order. */
  void retain(IntPredicate test) {
    groups = list().stream().filter(it -> !it.isEmpty() && test.test(it.getInt(0))).toList();
    counts = new GroundTerm[groups.size()];
  }

  /** The weight of those of the group at this place that are in flight, sent or received. */
  GroundTerm count(int place) {
    if (counts[place] == null) {
      counts[place] = count(groups.get(place));
    }
    return counts[place];
  }

  private GroundTerm count(IntArrayList group) {
    grounding.terms.made(group.size());
    if (name.stage() == Expr.MessageStage.IN_FLIGHT) {
      return Traffic.of(group, weight);
    }
    var total = new EventWeightsBuilder(run, grounding.meter);
    for (int i = 0; i < group.size(); i++) {
      int message = group.getInt(i);
      int event = name.stage() == Expr.MessageStage.SENT ? run.send(message) : run.receive(message);
      if (event != Run.LOST) {
        total.add(event, weight.applyAsLong(message));
      }
    }
    return total.toTerm(grounding.terms);
  }
}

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
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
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
  private final Set<JoinFormula> dividers = new HashSet<>();

  /** How often each message counts. */
  private final IntToLongFunction weight;

  /** Null while all messages are one group. */
  private List<IntArrayList> groups;

  private final Int2ObjectMap<IntArrayList> byFirst = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<GroundTerm> counts = new Int2ObjectOpenHashMap<>();

  /** Each of the name's own conjuncts drops whole groups before they are divided any further. */
  MessageGroups(
      Grounding grounding, Aggregate aggregate, Name.Messages name, List<JoinFormula> own) {
    this.grounding = grounding;
    this.run = grounding.columns.run();
    this.name = name;
    boolean weighs = weighs(aggregate, name);
    this.weight = weighs ? ((Attribute) aggregate.value()).function() : _ -> 1;
    LoopVariable variable = grounding.variable(name);
    for (JoinFormula conjunct : own) {
      List<JoinFormula> reads = FreeNames.reads(name, Stream.of(conjunct));
      if (reads.stream().anyMatch(it -> attribute(it) == JoinFormula.ITSELF)) {
        continue;
      }
      reads.forEach(this::divideBy);
      Template test = grounding.compile(conjunct, Set.of(name));
      groups = new ArrayList<>(groups);
      groups.removeIf(
          group -> {
            variable.member = group.getInt(0);
            return test.term().max() == 0;
          });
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
      default -> JoinFormula.ITSELF;
    };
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

  void forEachFirst(IntConsumer action) {
    for (IntArrayList group : list()) {
      if (!group.isEmpty()) {
        byFirst.put(group.getInt(0), group);
        action.accept(group.getInt(0));
      }
    }
  }

  /** The weight of those of the group that are in flight, sent or received. */
  GroundTerm count(int first) {
    return counts.computeIfAbsent(first, _ -> count(byFirst.get(first)));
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

package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.join.column.BitmapIndex;
import io.cutcheck.detect.order.CutBox;
import io.cutcheck.detect.search.space.Fingerprint;
import io.cutcheck.query.Expr;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Messages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The messages that can matter to an aggregate. It can't tell apart messages that agree on all that
 * it reads, so it is bound once for each such <em>group</em>. Where it asks for an attribute to
 * equal something outside it, the groups are looked up by that value.
 */
final class MessageMembers {
  private static final int WORK_PER_GROUP = 40;
  private static final int MOST_CHOICES = 4;

  /** {@code attribute == value}, where the value does not depend on the message. */
  private record Demand(MessageAttribute attribute, Supplier<Term> value, boolean literal) {}

  private record Literal(MessageAttribute attribute, long value) {}

  private final ExpressionTranslator translator;
  private final BindingScope.Slot slot;
  private final List<Demand> demands = new ArrayList<>();

  /** Every message that matters also meets one of these, if there are any. */
  private List<Demand> choices = List.of();

  private Supplier<Grouping> groups;

  /** The groups by a hash of some attributes. The aggregate itself tests each group found. */
  private final Map<List<MessageAttribute>, Supplier<Grouping>> indexes = new HashMap<>();

  MessageMembers(
      ExpressionTranslator translator, Expr.Aggregate aggregate, BindingScope.Slot slot) {
    this.translator = translator;
    this.slot = slot;
    for (List<RequiredEquality> equalities :
        RequiredEquality.demandedBy(aggregate, side -> attributeOf(side) != null)) {
      if (equalities.size() == 1) {
        demands.add(demand(equalities.getFirst()));
      } else if (equalities.size() <= MOST_CHOICES) {
        choices = equalities.stream().map(this::demand).toList();
      }
    }
  }

  private Demand demand(RequiredEquality equality) {
    return new Demand(
        attributeOf(equality.side()),
        translator.operand(equality.other(), equality.side()),
        equality.other() instanceof Expr.NameOf(Expr.StateRef.Named _, _)
            || equality.other() instanceof Expr.StringLiteral
            || equality.other() instanceof Expr.IntegerLiteral);
  }

  /** Null unless the expression reads this aggregate's message. */
  private MessageAttribute attributeOf(Expr expr) {
    return (expr instanceof Expr.FieldOf || expr instanceof Expr.EnvelopeOf)
            && FreeNames.mention(expr, slot.name)
        ? translator.values.attribute(expr)
        : null;
  }

  /** Visits the numbers of some {@link #groups}, with the name standing for a message of each. */
  void forEach(IntConsumer visitor) {
    for (int group : candidates()) {
      translator.formulas.meter().charge(WORK_PER_GROUP);
      slot.bind(groups().first(group));
      visitor.accept(group);
    }
  }

  /** They may be dropped and made again, with the same numbers. */
  Grouping groups() {
    if (groups == null) {
      List<MessageAttribute> read =
          new ArrayList<>(
              slot.isReadWhole() ? List.of(MessageAttribute.IDENTITY) : slot.attributesRead);
      List<Literal> literals = new ArrayList<>();
      for (Demand demand : demands.stream().filter(Demand::literal).toList()) {
        literals.add(new Literal(demand.attribute, wanted(demand).orElseThrow()));
        read.remove(demand.attribute);
      }
      Expr.MessageStage stage = ((Expr.Domain.MessageSet) slot.domain).stage();
      boolean received = stage == Expr.MessageStage.RECEIVED;
      boolean isWhole = translator.values.box.isWhole();
      groups =
          translator.groupings.of(
              List.of(read, literals, isWhole ? received : stage),
              () ->
                  groupBy(
                      isWhole ? carriersOfOne(literals) : inBox(stage), read, literals, received));
    }
    return groups.get();
  }

  /** Those that are sent at some cut of the box, and for "in flight" are not received at all. */
  private int[] inBox(Expr.MessageStage stage) {
    CutBox box = translator.values.box;
    Events events = box.events();
    Messages all = translator.trace.messages();
    IntArrayList found = new IntArrayList();
    for (int process = 0; process < events.processCount(); process++) {
      int first = all.firstSent(events.first(process));
      int end = all.firstSent(events.first(process) + box.high()[process]);
      translator.formulas.meter().charge(end - first);
      for (int message = first; message < end; message++) {
        int receive = all.receiveEvent(message);
        int to = all.destination(message);
        if (stage != Expr.MessageStage.IN_FLIGHT
            || receive == Messages.LOST
            || receive - events.first(to) >= box.low()[to]) {
          found.add(message);
        }
      }
    }
    return found.toIntArray();
  }

  private Grouping groupBy(
      int[] candidates, List<MessageAttribute> read, List<Literal> literals, boolean received) {
    int[] messages = candidates;
    for (Literal literal : literals) {
      messages = select(messages, literal);
    }
    int[] chosen =
        received
            ? select(
                messages, new Literal(MessageAttribute.of(Expr.Envelope.LOST, translator.trace), 0))
            : messages;
    if (read.stream().mapToDouble(MessageAttribute::width).reduce(1, (a, b) -> a * b) < 0x1p63) {
      return groupBy(chosen, read);
    }
    return read.stream()
        .map(it -> groupBy(chosen, List.of(it)))
        .reduce(Grouping::refinedBy)
        .orElseThrow();
  }

  /** The attributes' values must fit one long together. */
  private static Grouping groupBy(int[] messages, List<MessageAttribute> read) {
    long[] scratch = new long[Grouping.BLOCK];
    return new Grouping(
        messages,
        (_, block, count, keys) -> {
          Arrays.fill(keys, 0);
          read.forEach(attribute -> attribute.appendTo(keys, block, count, scratch));
        });
  }

  /**
   * By their sender, or a bitmap if the run has one for any of the literals; otherwise all
   * messages.
   */
  private int[] carriersOfOne(List<Literal> literals) {
    MessageAttribute sender =
        translator.values.attribute(
            new Expr.EnvelopeOf(slot.name, Expr.Envelope.SRC, slot.domain.span()));
    for (Literal literal : literals) {
      if (literal.attribute == sender && literal.value >= 0) {
        Events events = translator.trace.events();
        Messages all = translator.trace.messages();
        return IntStream.range(
                all.firstSent(events.first((int) literal.value)),
                all.firstSent(events.first((int) literal.value + 1)))
            .toArray();
      }
      if (literal.value != 0
          && literal.attribute.field() != null
          && translator.values.indexes.indexOf(literal.attribute.field()).orElse(null)
              instanceof BitmapIndex index) {
        return index.carriersOf(new long[] {literal.value}).toArray();
      }
    }
    return numbers(translator.trace.messages().count());
  }

  /** The array is used up. */
  private static int[] select(int[] messages, Literal literal) {
    int count = 0;
    for (int message : messages) {
      long difference = literal.attribute.of(message) ^ literal.value;
      messages[count] = message;
      count += (int) (~(difference | -difference) >>> 63); // no branch to mispredict
    }
    return Arrays.copyOf(messages, count);
  }

  private int[] candidates() {
    return choices.isEmpty()
        ? meeting(demands)
        : choices.stream()
            .map(choice -> meeting(Stream.concat(demands.stream(), Stream.of(choice)).toList()))
            .flatMapToInt(Arrays::stream)
            .distinct()
            .toArray();
  }

  /** All groups that meet these demands, and perhaps others. */
  private int[] meeting(List<Demand> all) {
    List<MessageAttribute> fixed = new ArrayList<>();
    Fingerprint hash = new Fingerprint();
    for (Demand demand : all) {
      OptionalLong value = wanted(demand);
      if (value.isPresent()) {
        fixed.add(demand.attribute);
        hash.add(value.getAsLong());
      }
    }
    return indexes.computeIfAbsent(fixed, this::index).get().membersWith(hash.value());
  }

  private Supplier<Grouping> index(List<MessageAttribute> attributes) {
    groups();
    return translator.groupings.of(List.of(groups, attributes), () -> indexBy(attributes));
  }

  private Grouping indexBy(List<MessageAttribute> attributes) {
    Grouping all = groups();
    return new Grouping(
        numbers(all.groups()),
        group -> {
          Fingerprint hash = new Fingerprint();
          attributes.forEach(attribute -> hash.add(attribute.of(all.first(group))));
          return hash.value();
        });
  }

  private static int[] numbers(int count) {
    int[] all = new int[count];
    for (int number = 0; number < count; number++) {
      all[number] = number;
    }
    return all;
  }

  /** Empty unless the value is, just now, the same at every cut. */
  private OptionalLong wanted(Demand demand) {
    return demand.value.get() instanceof Term.Constant(long code)
        ? OptionalLong.of(
            demand.attribute.namesProcess() ? translator.values.processNamed(code) : code)
        : OptionalLong.empty();
  }
}

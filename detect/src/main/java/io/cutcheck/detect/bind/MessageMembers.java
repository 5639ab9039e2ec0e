package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Term;
import io.cutcheck.query.Expr;
import io.cutcheck.trace.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The messages that can matter to an aggregate. */
final class MessageMembers {
  private static final int WORK_PER_GROUP = 40;
  private static final int MOST_CHOICES = 4;

  /** {@code attribute == value}, where the value does not depend on the message. */
  private record Demand(MessageAttribute attribute, Supplier<Term> value) {}

  /** A demand whose value is, just now, the same at every cut. */
  private record Fixed(MessageAttribute attribute, long value) {}

  private final ExpressionTranslator translator;
  private final BindingScope.Slot slot;
  private final boolean receivedOnly;

  /** Every message that matters meets a demand of each list. */
  private final List<List<Demand>> demands = new ArrayList<>();

  MessageMembers(
      ExpressionTranslator translator, Expr.Aggregate aggregate, BindingScope.Slot slot) {
    this.translator = translator;
    this.slot = slot;
    this.receivedOnly =
        ((Expr.Domain.MessageSet) slot.domain).stage() == Expr.MessageStage.RECEIVED;
    for (List<RequiredEquality> equalities : RequiredEquality.demandedBy(aggregate)) {
      List<RequiredEquality> choices =
          equalities.stream().map(it -> isDemand(it) ? it : it.exchanged()).toList();
      if (choices.size() <= MOST_CHOICES && choices.stream().allMatch(this::isDemand)) {
        demands.add(
            choices.stream()
                .map(
                    it ->
                        new Demand(
                            attributeOf(it.side()), translator.operand(it.other(), it.side())))
                .toList());
      }
    }
  }

  private boolean isDemand(RequiredEquality equality) {
    return attributeOf(equality.side()) != null
        && !FreeNames.mention(equality.other(), slot.name)
        && !OuterReads.hasAggregate(equality.other());
  }

  /** Null unless the expression reads this aggregate's message. */
  private MessageAttribute attributeOf(Expr expr) {
    return switch (expr) {
      case Expr.FieldOf of when of.message().equals(slot.name) ->
          new MessageAttribute(of.field(), null);
      case Expr.EnvelopeOf of when of.message().equals(slot.name) ->
          new MessageAttribute(null, of.part());
      default -> null;
    };
  }

  /** Visits each group that the body can't tell apart, with the name standing for one of it. */
  void forEach(Consumer<MessageGroup> visitor) {
    MessageGroup candidates = translator.flights.all();
    List<MessageAttribute> open = new ArrayList<>(slot.attributesRead);
    List<Fixed> either = List.of();
    for (List<Demand> choices : demands) {
      List<Fixed> fixed = choices.stream().map(this::fixed).filter(Objects::nonNull).toList();
      if (fixed.size() == choices.size() && fixed.size() > 1) {
        either = fixed;
      } else if (fixed.size() == choices.size()) {
        candidates = candidates.where(fixed.getFirst().attribute, fixed.getFirst().value);
        open.remove(fixed.getFirst().attribute);
      }
    }
    if (either.isEmpty()) {
      visit(candidates, open, List.of(), visitor);
    }
    for (int i = 0; i < either.size(); i++) {
      Fixed choice = either.get(i);
      visit(candidates.where(choice.attribute, choice.value), open, either.subList(0, i), visitor);
    }
  }

  private Fixed fixed(Demand demand) {
    if (!(demand.value.get() instanceof Term.Constant(long code))) {
      return null;
    }
    boolean process = demand.attribute.namesProcess();
    return new Fixed(demand.attribute, process ? translator.values.processNamed(code) : code);
  }

  /** Leaves out what an earlier choice has taken. The query reads it, so groups agree on it. */
  private void visit(
      MessageGroup candidates,
      List<MessageAttribute> open,
      List<Fixed> taken,
      Consumer<MessageGroup> visitor) {
    Consumer<MessageGroup> visitOne =
        group -> {
          translator.formulas.meter().charge(WORK_PER_GROUP);
          int message = group.messages()[0];
          for (Fixed earlier : taken) {
            if (earlier.attribute.valueOf(translator.trace, message) == earlier.value) {
              return;
            }
          }
          slot.bind(message);
          visitor.accept(group);
        };
    if (!slot.isReadWhole()) {
      candidates.forEachPart(open, visitOne);
      return;
    }
    for (int message : candidates.messages()) {
      if (!receivedOnly || translator.trace.messages().receiveEvent(message) != Messages.LOST) {
        visitOne.accept(candidates.only(message));
      }
    }
  }
}

package io.cutcheck.check;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Query;
import io.cutcheck.verify.witness.ComplementCount;
import io.cutcheck.verify.witness.CutEvaluator;
import io.cutcheck.verify.witness.CutEvaluator.BoundMember;
import io.cutcheck.verify.witness.ExtremeOfFlags;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** One aggregate at one cut: its value, the few members that matter most, and a sentence. */
final class AggregateSummary {
  static final int MOST_SHOWN = 5;

  private record RankedMember(List<BoundMember> names, long value) {}

  private final Expr.Aggregate aggregate;
  private final List<BoundMember> around;
  private final WitnessValues values;
  private final CutEvaluator evaluator;
  private final DecidingFacts facts;
  private final Fold fold;

  /** The domain, or null if there are several clauses. */
  private final Domain domain;

  private final List<RankedMember> top = new ArrayList<>();
  private boolean settled;
  private long selected;
  private long nonZero;
  private long total;
  private long lostTotal;
  private boolean anyLost;

  AggregateSummary(
      Expr.Aggregate aggregate,
      List<BoundMember> around,
      WitnessValues values,
      DecidingFacts facts) {
    this.aggregate = aggregate;
    this.around = around;
    this.values = values;
    this.evaluator = values.evaluator();
    this.facts = facts;
    this.fold = aggregate.fold();
    this.domain = aggregate.clauses().size() == 1 ? aggregate.clauses().getFirst().domain() : null;
    if (ExtremeOfFlags.of(aggregate).orElse(null) instanceof ExtremeOfFlags flags) {
      evaluator.forEachMemberWith(
          true, flags.some(), around, (names, _) -> add(names, flags.value()));
      if (!top.isEmpty()) {
        return;
      }
    } else if (fold == Fold.ANY || fold == Fold.ALL) {
      evaluator.forEachMemberWith(fold == Fold.ANY, aggregate, around, this::add);
      settled = !top.isEmpty();
    } else if (domain == null
        && ComplementCount.asCount(aggregate).orElse(null) instanceof Expr.Aggregate count) {
      addTuples(count);
      return;
    } else if (fold == Fold.COUNT) {
      evaluator.forEachMemberWith(true, aggregate, around, this::add);
    }
    // Listing all the members of a join could take for ever, and they decide nothing here.
    if (fold == Fold.ALL ? !settled && domain != null : fold != Fold.ANY && fold != Fold.COUNT) {
      evaluator.forEachMember(aggregate, around, this::add);
    }
  }

  /** The tuples of a join can be counted far more quickly than they can be listed. */
  private void addTuples(Expr.Aggregate count) {
    evaluator.forEachMemberWith(
        true, count, around, (names, value) -> add(names, value) && nonZero <= MOST_SHOWN);
    if (nonZero > MOST_SHOWN) {
      selected = nonZero = total = values.of(count, around);
    }
    if (fold == Fold.SUM) {
      selected = memberCount();
    }
  }

  private long memberCount() {
    Expr always = new Expr.BooleanLiteral(true, aggregate.span());
    return values.of(
        new Expr.Aggregate(Fold.COUNT, always, aggregate.clauses(), aggregate.span()), around);
  }

  private boolean add(Supplier<List<BoundMember>> names, long value) {
    selected++;
    if (value != 0) {
      nonZero++;
      total += value;
      if (isOverMessagesInFlight() && facts.isLost(names.get().getFirst().member())) {
        anyLost = true;
        lostTotal += value;
      }
    }
    int place = top.size();
    while (place > 0 && outranks(value, top.get(place - 1).value())) {
      place--;
    }
    if (place < MOST_SHOWN) {
      top.add(place, new RankedMember(names.get(), value));
      if (top.size() > MOST_SHOWN) {
        top.removeLast();
      }
    }
    return true;
  }

  private boolean outranks(long value, long other) {
    return switch (fold) {
      case ALL, MIN -> value < other;
      case ANY, COUNT, MAX -> value > other;
      case SUM -> Math.abs(value) > Math.abs(other);
    };
  }

  /** Whether more members decide it than can be shown, so that any few are only examples. */
  boolean isCrowd() {
    return !settled && fold != Fold.MIN && fold != Fold.MAX && nonZero > MOST_SHOWN;
  }

  /** The processes that a count leaves out, as a quorum does its laggards, if they are few. */
  List<List<BoundMember>> uncounted() {
    List<List<BoundMember>> found = new ArrayList<>();
    if (fold == Fold.COUNT && domain instanceof Domain.Processes) {
      evaluator.forEachMemberWith(
          false,
          aggregate,
          around,
          (names, _) -> found.add(names.get()) && found.size() <= MOST_SHOWN);
    }
    return found.size() > MOST_SHOWN ? List.of() : found;
  }

  /** The members that are worth showing, the most important first. */
  List<List<BoundMember>> deciding() {
    boolean one = settled || fold == Fold.MIN || fold == Fold.MAX;
    return top.stream().limit(one ? 1 : nonZero).map(RankedMember::names).toList();
  }

  /**
   * A sum's largest terms are named only on request, since they may have no part in the failure.
   */
  String sentence(Query query, boolean withLargest) {
    String subject = query.quote(aggregate.span());
    if (!settled && domain != null && (fold == Fold.ANY || fold == Fold.COUNT && !namesMembers())) {
      selected = memberCount();
    }
    return subject + " is " + (selected == 0 ? overNothing() : overSomething(withLargest)) + ".";
  }

  private String overNothing() {
    String value = fold == Fold.ALL ? "true" : fold == Fold.ANY ? "false" : "0";
    if (domain == null) {
      return value;
    }
    return value
        + (isOverMessagesInFlight() ? ": no such message is in flight" : ": it selects nothing");
  }

  private String overSomething(boolean withLargest) {
    List<String> shown = deciding().stream().map(this::describe).toList();
    return switch (fold) {
      case ANY -> settled ? "true for " + shown.getFirst() : "false for " + all();
      case ALL -> settled ? "false for " + shown.getFirst() : "true for " + all();
      case MIN, MAX -> top.getFirst().value() + ", for " + shown.getFirst();
      case COUNT ->
          namesMembers()
              ? total + ": " + inWords(shown, nonZero)
              : total + ", out of " + count(selected) + lost();
      case SUM -> total + ", over " + count(selected) + (withLargest ? largest() : "") + lost();
    };
  }

  private boolean namesMembers() {
    return !isOverMessages() && nonZero > 0;
  }

  private String largest() {
    List<String> terms =
        top.stream()
            .limit(Math.min(3, nonZero))
            .map(term -> term.value() + (isOverMessages() ? "" : " for " + describe(term.names())))
            .toList();
    return terms.size() < 2 ? "" : "; its largest terms are " + inWords(terms, terms.size());
  }

  private String lost() {
    if (!isOverMessagesInFlight() || nonZero == 0) {
      return "";
    }
    return anyLost
        ? "; lost messages make up " + lostTotal + " of it"
        : "; none of it is lost messages";
  }

  private String all() {
    return (selected == 1 ? "the " : selected == 2 ? "each of " : "all ") + count(selected);
  }

  private String count(long number) {
    String plural = number == 1 ? "" : "s";
    return number
        + switch (domain) {
          case null -> " combination" + plural;
          case Domain.Processes _ -> number == 1 ? " process" : " processes";
          case Domain.ProcessPairs _ -> " pair" + plural;
          case Domain.StateHistory _ -> " state" + plural;
          case Domain.EventStates _ -> " event" + plural;
          case Domain.PresentKeys _, Domain.AllKeys _ -> " key" + plural;
          case Domain.MessageSet it ->
              " message"
                  + plural
                  + switch (it.stage()) {
                    case IN_FLIGHT -> " in flight";
                    case SENT -> " sent";
                    case RECEIVED -> " received";
                  };
        };
  }

  private String describe(List<BoundMember> names) {
    if (names.size() == 1) {
      return (domain instanceof Domain.PresentKeys || domain instanceof Domain.AllKeys
              ? "the key "
              : "")
          + facts.describe(names.getFirst());
    }
    return names.stream()
        .map(name -> (domain == null ? name.name() + " = " : "") + facts.describe(name))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private boolean isOverMessages() {
    return domain instanceof Domain.MessageSet;
  }

  private boolean isOverMessagesInFlight() {
    return domain instanceof Domain.MessageSet it && it.stage() == Expr.MessageStage.IN_FLIGHT;
  }

  /** As in "a, b and c", or "a, b and 7 more" where the items are the first of {@code count}. */
  static String inWords(List<String> items, long count) {
    List<String> parts = new ArrayList<>(items.subList(0, Math.min(items.size(), MOST_SHOWN)));
    if (count > parts.size()) {
      parts.add((count - parts.size()) + " more");
    }
    String last = parts.removeLast();
    return parts.isEmpty() ? last : String.join(", ", parts) + " and " + last;
  }
}

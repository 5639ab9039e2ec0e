package io.cutcheck.check;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.List;

/** The terms of one aggregate at one cut: their total, the few that matter most, and a sentence. */
final class Terms {
  private static final int MOST_SHOWN = 5;
  private static final int LONGEST_QUOTE = 100;

  /** {@code members} are those of the whole scope; the aggregate's own come last. */
  private record Term(int[] members, long value) {}

  private final Expr.Aggregate aggregate;
  private final Fold fold;
  private final Run run;
  private final List<Term> top = new ArrayList<>();
  private long selected;
  private long nonZero;
  private long total;
  private long lostMessages;
  private long lostTotal;

  Terms(Expr.Aggregate aggregate, Run run) {
    this.aggregate = aggregate;
    this.fold = aggregate.fold();
    this.run = run;
  }

  void add(int[] members, long value) {
    selected++;
    if (value != 0) {
      nonZero++;
      total += value;
      if (isOverMessages() && run.receive(members[members.length - 1]) == Run.LOST) {
        lostMessages++;
        lostTotal += value;
      }
    }
    int place = top.size();
    while (place > 0 && outranks(value, top.get(place - 1).value())) {
      place--;
    }
    if (place < MOST_SHOWN) {
      top.add(place, new Term(members.clone(), value));
      if (top.size() > MOST_SHOWN) {
        top.removeLast();
      }
    }
  }

  private boolean outranks(long value, long other) {
    return switch (fold) {
      case ALL, MIN -> value < other;
      case ANY, COUNT, MAX -> value > other;
      case SUM -> Math.abs(value) > Math.abs(other);
    };
  }

  /** Whether no further term can change the result. */
  boolean isSettled() {
    return fold == Fold.ANY ? nonZero > 0 : fold == Fold.ALL && nonZero < selected;
  }

  /** Whether more members decide it than are shown, so that those shown are only examples. */
  boolean isCrowd() {
    return !isSettled() && fold != Fold.MIN && fold != Fold.MAX && nonZero > MOST_SHOWN;
  }

  /** The members that are worth showing, the most important first. */
  List<int[]> deciding() {
    boolean one = isSettled() || fold == Fold.MIN || fold == Fold.MAX;
    return top.stream().limit(one ? 1 : nonZero).map(Term::members).toList();
  }

  String sentence(String query) {
    String source = aggregate.span().in(query).replaceAll("\\s+", " ");
    String subject =
        source.length() > LONGEST_QUOTE ? source.substring(0, LONGEST_QUOTE) + "...)" : source;
    return subject + " is " + (selected == 0 ? overNothing() : overSomething()) + ".";
  }

  private String overNothing() {
    String value = fold == Fold.ALL ? "true" : fold == Fold.ANY ? "false" : "0";
    return value + (isOverMessages() ? ": no such message is in flight" : ": it selects nothing");
  }

  private String overSomething() {
    List<String> shown = deciding().stream().map(this::describe).toList();
    return switch (fold) {
      case ANY -> isSettled() ? "true for " + shown.getFirst() : "false for " + all();
      case ALL -> isSettled() ? "false for " + shown.getFirst() : "true for " + all();
      case MIN, MAX -> top.getFirst().value() + ", for " + shown.getFirst();
      case COUNT ->
          isOverMessages() || nonZero == 0
              ? total + ", out of " + count(selected) + lost()
              : total + ": " + inWords(shown, nonZero);
      case SUM -> total + ", over " + count(selected) + largest() + lost();
    };
  }

  private String largest() {
    List<String> values =
        top.stream()
            .limit(Math.min(3, nonZero))
            .map(
                term -> term.value() + (isOverMessages() ? "" : " for " + describe(term.members())))
            .toList();
    return nonZero < 2 ? "" : "; its largest terms are " + inWords(values, values.size());
  }

  private String lost() {
    if (!isOverMessages() || nonZero == 0) {
      return "";
    }
    if (lostMessages == 0) {
      return "; none of it is lost messages";
    }
    return "; lost messages make up " + lostTotal + " of it";
  }

  private String all() {
    return (selected == 1 ? "the " : selected == 2 ? "each of " : "all ") + count(selected);
  }

  private String count(long number) {
    return number
        + switch (aggregate.domain()) {
          case Domain.Processes _ -> number == 1 ? " process" : " processes";
          case Domain.ProcessPairs _ -> number == 1 ? " pair" : " pairs";
          case Domain.MessageSet _ -> number == 1 ? " message in flight" : " messages in flight";
          default -> throw new UnsupportedOperationException("a form of 2.0");
        };
  }

  private String describe(int[] members) {
    int last = members[members.length - 1];
    List<String> names = run.names();
    return switch (aggregate.domain()) {
      case Domain.Processes _ -> names.get(last);
      case Domain.ProcessPairs _ ->
          "(" + names.get(members[members.length - 2]) + ", " + names.get(last) + ")";
      case Domain.MessageSet _ ->
          "a message from "
              + names.get(run.processOf(run.send(last)))
              + " to "
              + names.get(run.destination(last));
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }

  private boolean isOverMessages() {
    return aggregate.domain() instanceof Domain.MessageSet;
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

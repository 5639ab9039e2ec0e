package io.cutcheck.query;

import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A clause {@code for m in sends(s)} or {@code receives(s)}. It is kept as {@code for m in sent if
 * sender(m) == s}, or the like, so only an evaluator that wants to be quick needs to know of it.
 * That is the same wherever s is in the cut.
 *
 * @param filter the clause's own
 */
public record Mail(boolean isSent, StateRef state, Optional<Expr> filter) {
  /** A suite's own definitions and parameters hide these. */
  static final List<String> NAMES = List.of("sends", "receives");

  public static Optional<Mail> of(Expr.Clause clause) {
    if (!(clause.domain() instanceof Domain.MessageSet messages) || clause.filter().isEmpty()) {
      return Optional.empty();
    }
    Expr filter = clause.filter().get();
    List<Expr> parts = filter instanceof Expr.And and ? and.operands() : List.of(filter);
    // No comparison that is written has the place of a domain.
    if (parts.size() > 2
        || !(parts.getFirst() instanceof Expr.SameState link)
        || !link.span().equals(messages.span())
        || !link.left().equals(endOf(messages))) {
      return Optional.empty();
    }
    return Optional.of(
        new Mail(
            messages.stage() == Expr.MessageStage.SENT,
            link.right(),
            parts.stream().skip(1).findFirst()));
  }

  static Expr.Clause clause(Domain.MessageSet messages, StateRef state, Optional<Expr> filter) {
    Expr link = new Expr.SameState(endOf(messages), state, false, messages.span());
    return new Expr.Clause(
        messages,
        Optional.of(
            filter
                .<Expr>map(it -> new Expr.And(List.of(link, it), link.span().through(it.span())))
                .orElse(link)));
  }

  private static StateRef endOf(Domain.MessageSet messages) {
    return messages.stage() == Expr.MessageStage.SENT
        ? new StateRef.Sender(messages.name())
        : new StateRef.Receiver(messages.name(), messages.span());
  }

  /**
   * Refuses the mail of a state that a leading {@code for} has fixed, since a cut may lack that
   * state.
   */
  static void requireInCut(Expr expr, Set<String> fixed) {
    if (!(expr instanceof Expr.Aggregate aggregate)) {
      expr.children().forEach(child -> requireInCut(child, fixed));
      return;
    }
    Set<String> inner = new HashSet<>(fixed);
    for (Expr.Clause clause : aggregate.clauses()) {
      if (of(clause).flatMap(it -> it.state.boundName()).filter(inner::contains).isPresent()) {
        throw new QueryError(
            "the \"for\" has fixed this state, so bind its messages before the colon too, as in"
                + " \"for e in events for m in sends(e): definitely ...\"",
            clause.domain().span());
      }
      boolean isFixed =
          clause.domain() instanceof Domain.StateHistory it
              && it.state().boundName().filter(inner::contains).isPresent();
      clause.domain().names().forEach(isFixed ? inner::add : inner::remove);
      clause.filter().ifPresent(filter -> requireInCut(filter, inner));
    }
    requireInCut(aggregate.body(), inner);
  }
}

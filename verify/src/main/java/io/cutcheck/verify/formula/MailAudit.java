package io.cutcheck.verify.formula;

import io.cutcheck.query.Expr;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.MessageStage;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Query;
import io.cutcheck.query.Tabular;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Holds the parser's rewriting of {@code sends(s)} and {@code receives(s)} against the query's
 * text. It makes {@code sent if sender(m) == s} of the first, and the like of the second, and both
 * the engine and the checker start from that. It means the same only if s is in the cut, and is not
 * reached through m.
 */
public final class MailAudit {
  private static final Pattern NO_WORD =
      Pattern.compile("(?:[\\p{javaWhitespace}\\\\()]|#[^\\n]*+|\"(?:[^\"\\\\]++|\\\\.)*+\")++");
  private static final Pattern FILTER = Pattern.compile("(?:\\s|#[^\\n]*+)*+if\\b");

  private final String text;

  private MailAudit(String text) {
    this.text = text;
  }

  /**
   * The query must be as it was parsed.
   *
   * @throws IllegalStateException if a rewriting does not mean what was written
   */
  public static void require(Query query) {
    if (query.text().contains("sends") || query.text().contains("receives")) {
      var audit = new MailAudit(query.text());
      query.additions().derived().stream()
          .flatMap(it -> it.rules().stream())
          .forEach(rule -> audit.visit(rule, Set.of()));
      audit.visit(query.predicate(), Set.of());
    }
  }

  /**
   * @param fixed the names of the states and messages that a cut may lack
   */
  private void visit(Expr expr, Set<String> fixed) {
    boolean fixes = expr instanceof Tabular.ForEach;
    if (!((fixes ? expr.children().getFirst() : expr) instanceof Expr.Aggregate aggregate)) {
      expr.children().forEach(child -> visit(child, fixed));
      return;
    }
    Set<String> inClauses = new HashSet<>(fixed);
    Set<String> leading = new HashSet<>();
    for (Expr.Clause clause : aggregate.clauses()) {
      Domain domain = clause.domain();
      if (domain instanceof Domain.MessageSet messages
          && !agrees(messages, clause.filter(), inClauses)) {
        throw new IllegalStateException("the parser has misread " + domain.span().excerpt(text));
      }
      boolean followsFixed =
          domain.source().flatMap(StateRef::boundName).filter(inClauses::contains).isPresent();
      domain.names().forEach(followsFixed ? inClauses::add : inClauses::remove);
      if (fixes) {
        boolean movesWithTheCut =
            domain instanceof Domain.Processes || domain instanceof Domain.ProcessPairs;
        domain.names().forEach(movesWithTheCut ? leading::remove : leading::add);
      }
      clause.filter().ifPresent(filter -> visit(filter, inClauses));
    }
    visit(aggregate.body(), fixes ? leading : inClauses);
  }

  private boolean agrees(Domain.MessageSet messages, Optional<Expr> filter, Set<String> fixed) {
    String written = NO_WORD.matcher(messages.span().in(text)).replaceAll(" ").strip();
    boolean isSent = written.startsWith("sends ");
    if (!isSent && !written.startsWith("receives ")) {
      return true;
    }
    List<Expr> conjuncts =
        filter.orElse(null) instanceof Expr.And and ? and.operands() : filter.stream().toList();
    boolean hasOwnFilter =
        FILTER.matcher(text).region(messages.span().end(), text.length()).lookingAt();
    return messages.stage() == (isSent ? MessageStage.SENT : MessageStage.RECEIVED)
        && conjuncts.size() >= (hasOwnFilter ? 2 : 1)
        && conjuncts.getFirst() instanceof Expr.SameState link
        && !link.negated()
        && wordsOf(link.left()).equals((isSent ? "sender " : "receiver ") + messages.name())
        && written.equals((isSent ? "sends " : "receives ") + wordsOf(link.right()))
        && link.right()
            .boundName()
            .filter(name -> name.equals(messages.name()) || fixed.contains(name))
            .isEmpty();
  }

  private static String wordsOf(StateRef state) {
    return switch (state) {
      case StateRef.Bound it -> it.name();
      case StateRef.Named _ -> "proc";
      case StateRef.Previous it -> "prev " + wordsOf(it.state());
      case StateRef.Sender it -> "sender " + it.message();
      case StateRef.Receiver it -> "receiver " + it.message();
    };
  }
}

package io.cutcheck.query;

import io.cutcheck.trace.ValueType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Parses a derived variable as it stands after an expanded query, which therefore needs no suite:
 *
 * <pre>
 * where derive "down" (false) step (label(e) == "crash" or prev(e).down)
 * where derive "owed" ("": 0) put ((m.txn, m.credits) for m in receives(e))
 * </pre>
 */
record DeriveParser(TokenCursor tokens, OperatorParser operators) {
  private static final String LOCAL =
      "a derived variable reads only e, prev(e), and the fields, src and dst of the messages in"
          + " sends(e) and receives(e)";
  private static final Expr.StateRef NOW = new Expr.StateRef.Bound(DerivedVariable.EVENT);
  private static final List<Expr.StateRef> STATES = List.of(NOW, new Expr.StateRef.Previous(NOW));

  static boolean isNext(TokenCursor tokens) {
    return tokens.peek().is(ModelParser.KEYWORD)
        && tokens.peek(1).is(DeriveTable.KEY)
        && tokens.peek(2).kind() == Token.Kind.STRING;
  }

  /** All that come next. */
  static List<DerivedVariable> all(TokenCursor tokens) {
    List<DerivedVariable> all = new ArrayList<>();
    while (isNext(tokens)) {
      all.add(new DeriveParser(tokens, new OperatorParser(tokens)).variable());
    }
    Set<String> later = new HashSet<>();
    for (DerivedVariable variable : all.reversed()) {
      if (!later.add(variable.name())) {
        throw new QueryError("this variable is derived twice", variable.span());
      }
      variable.rules().forEach(rule -> requireEarlier(rule, later));
    }
    return all;
  }

  /** Refuses a read, of e itself, of a derived variable that e does not have yet. */
  static void requireEarlier(Expr rule, Set<String> later) {
    for (String name : DerivedVariable.readBy(rule, NOW::equals)) {
      if (later.contains(name)) {
        throw new QueryError(
            "e has no %s yet, since derived variables are computed in the suite's order; read it of prev(e), or derive it earlier"
                .formatted(Json.quote(name)),
            rule.span());
      }
    }
  }

  private DerivedVariable variable() {
    int start = tokens.position();
    tokens.moveTo(start + 2);
    String name = tokens.next().text();
    tokens.expect("(");
    Expr initial = operators.expression();
    ValueType keyType = null;
    if (tokens.accept(":")) {
      keyType = typeOf(initial);
      initial = operators.expression();
    }
    tokens.expect(")");
    var type = new UnsetType(typeOf(initial), keyType);
    if (keyType == ValueType.BOOLEAN) {
      throw tokens.unexpected("keys that are strings or integers");
    }
    if (keyType == null) {
      tokens.expect("step");
      return new DerivedVariable(
          name,
          type,
          initial,
          Optional.of(rule("step")),
          Optional.empty(),
          Optional.empty(),
          tokens.since(start));
    }
    Optional<Expr.Aggregate> put = generator("put");
    return new DerivedVariable(
        name, type, initial, Optional.empty(), put, generator("remove"), tokens.since(start));
  }

  private Optional<Expr.Aggregate> generator(String key) {
    return tokens.accept(key) ? Optional.of((Expr.Aggregate) rule(key)) : Optional.empty();
  }

  private ValueType typeOf(Expr literal) {
    return switch (literal) {
      case Expr.IntegerLiteral _ -> ValueType.INTEGER;
      case Expr.StringLiteral _ -> ValueType.STRING;
      case Expr.BooleanLiteral _ when operators.marks().timed().isEmpty() -> ValueType.BOOLEAN;
      default -> throw new QueryError("expected a literal", literal.span());
    };
  }

  /** A {@code step}, {@code put} or {@code remove}, in parentheses. */
  Expr rule(String key) {
    operators.references().enter(DerivedVariable.events(tokens.peek().span()));
    Expr rule;
    if (key.equals("step")) {
      tokens.expect("(");
      rule = operators.expression();
      tokens.expect(")");
    } else {
      boolean isPut = key.equals("put");
      String expected =
          isPut
              ? "a generator of pairs, as in (m.txn, m.credits) for m in receives(e)"
              : "a generator of keys, as in m.txn for m in sends(e)";
      Expr.Aggregate generator = operators.tabular().generatorOfValues(expected);
      if (generator.body().children().size() != (isPut ? 2 : 1)) {
        throw new QueryError("expected " + expected, generator.body().span());
      }
      rule = generator;
    }
    operators.references().leave();
    Queries.requireSmall(rule, tokens);
    requireLocal(rule);
    return rule;
  }

  private void requireLocal(Expr expr) {
    if (expr instanceof Expr.Aggregate aggregate) {
      aggregate.clauses().forEach(this::requireLocal);
      requireLocal(aggregate.body());
      return;
    }
    boolean isLocal =
        switch (expr) {
          case Expr.Ended _, Expr.Before _, Expr.SameState _, Tabular.Graph _ -> false;
          case Expr.EnvelopeOf it ->
              it.part() == Expr.Envelope.SRC || it.part() == Expr.Envelope.DST;
          case Expr.BooleanLiteral it -> !operators.marks().timed().contains(it.span());
          default -> STATES.containsAll(expr.states());
        };
    if (!isLocal) {
      throw new QueryError(LOCAL, expr.span());
    }
    expr.children().forEach(this::requireLocal);
  }

  private void requireLocal(Expr.Clause clause) {
    Optional<Mail> mail = Mail.of(clause);
    boolean isLocal =
        mail.map(it -> it.state().equals(NOW))
            .orElse(
                clause.domain() instanceof Expr.Domain.PresentKeys keys
                    && STATES.contains(keys.map().state()));
    if (!isLocal) {
      throw new QueryError(LOCAL, clause.domain().span());
    }
    if (clause.domain().binds(DerivedVariable.EVENT)) {
      throw new QueryError("e is the event here; bind another name", clause.domain().span());
    }
    mail.map(Mail::filter).orElse(clause.filter()).ifPresent(this::requireLocal);
  }
}

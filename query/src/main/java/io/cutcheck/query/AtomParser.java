package io.cutcheck.query;

import io.cutcheck.query.Expr.Clause;
import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Envelope;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.Property;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Token.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Parses what operators combine: literals, variables, map entries, calls and aggregates. */
final class AtomParser {
  static final List<String> FUNCTIONS =
      List.of(
          ("all any count sum min max abs len name seq label ts before src dst lost deliveries"
                  + " proc prev sender receiver")
              .split(" "));

  /** A suite's own definitions and parameters hide it. */
  static final String STAMPED = "stamped";

  private final TokenCursor tokens;
  private final OperatorParser operators;
  private final ReferenceParser references;
  private final DomainParser domains;
  private final TabularParser tabular;
  private final Set<Span> timed = new HashSet<>();
  private Span minWithoutDefault;

  AtomParser(TokenCursor tokens, OperatorParser operators, ReferenceParser references) {
    this.tokens = tokens;
    this.operators = operators;
    this.references = references;
    this.domains = new DomainParser(tokens, references);
    this.tabular = new TabularParser(tokens, operators, this);
  }

  TabularParser tabular() {
    return tabular;
  }

  /** Those of all that has been parsed. */
  QueryMarks marks() {
    return new QueryMarks(
        Set.copyOf(timed), Optional.ofNullable(minWithoutDefault), Additions.NONE);
  }

  Expr atom() {
    int start = tokens.position();
    Expr atom = primary();
    while (tokens.accept("[")) {
      Expr.MapRef map = ReferenceParser.asMap(atom, "only a map has keys, as in p.txn[k]");
      Expr key = operators.expression();
      tokens.expect("]");
      atom = new Expr.MapEntry(map, key, tokens.since(start));
    }
    return atom;
  }

  private Expr primary() {
    Token token = tokens.peek();
    if (Queries.startsQuery(token) && !references.isBound(token.text())) {
      throw token.error(
          ("\"%s\" can only start a query, since all the rest is about one cut; for what came"
                  + " before that cut, use history(p), events or before(a, b), or else ask two"
                  + " questions")
              .formatted(token.text()));
    }
    if (token.kind() == Kind.STRING) {
      return new Expr.StringLiteral(tokens.next().text(), token.span());
    }
    if (tokens.accept("true") || tokens.accept("false")) {
      return new Expr.BooleanLiteral(token.is("true"), token.span());
    }
    if (references.atReference()) {
      return references.member();
    }
    if (tokens.accept("(")) {
      Expr inner = operators.expression();
      tokens.expect(")");
      return inner;
    }
    if (token.kind() != Kind.NAME) {
      throw tokens.unexpected("a value");
    }
    if (tokens.peek(1).is("(")) {
      return TabularParser.NAMES.contains(token.text()) ? tabular.call() : call();
    }
    tokens.next();
    if (!references.isKey(token.text())) {
      return token.is(QueryMarks.TIMED) ? timed(token) : new Expr.Ended(token.span());
    }
    if (tokens.peek().is(".")) {
      throw token.error("a key has no variables; look it up, as in p.txn[" + token.text() + "]");
    }
    return new Expr.KeyName(token.text(), token.span());
  }

  /** It is false until the question's skew is known: see {@link Query#under}. */
  private Expr timed(Token word) {
    timed.add(word.span());
    return new Expr.BooleanLiteral(false, word.span());
  }

  private Expr call() {
    int start = tokens.position();
    Token function = tokens.next();
    String name = function.text();
    if (DomainParser.DOMAINS.contains(name) || Mail.NAMES.contains(name)) {
      throw function.error("this is a domain; it follows \"in\", as in any(p.x for p in procs)");
    }
    if (name.equals(STAMPED)) {
      var flag = new Expr.StateProperty(stateArgument(name), Property.STAMPED, tokens.since(start));
      var one = new Expr.IntegerLiteral(1, function.span());
      return new Expr.Comparison(Relation.EQUAL, flag, one, flag.span());
    }
    if (!FUNCTIONS.contains(name)) {
      throw function.error(
          "no function "
              + Json.quote(name)
              + SpellingHint.among(
                  name, Stream.concat(FUNCTIONS.stream(), TabularParser.NAMES.stream()).toList()));
    }
    references.requireVisible(function);
    String constant = name.toUpperCase(Locale.ROOT);
    return switch (name) {
      case "abs" -> new Expr.Abs(valueArgument(), tokens.since(start));
      case "len" -> {
        String advice = "len() takes a map, as in len(p.txn); count(...) counts other things";
        yield new Expr.MapSize(ReferenceParser.asMap(valueArgument(), advice), tokens.since(start));
      }
      case "name" -> new Expr.NameOf(stateArgument(name), tokens.since(start));
      case "seq", "label", "ts" ->
          new Expr.StateProperty(
              stateArgument(name), Property.valueOf(constant), tokens.since(start));
      case "before" -> {
        tokens.expect("(");
        StateRef earlier = references.state("before() takes");
        tokens.expect(",");
        StateRef later = references.state("before() takes");
        tokens.closeCall();
        yield new Expr.Before(earlier, later, tokens.since(start));
      }
      case "src", "dst", "lost", "deliveries" -> {
        tokens.expect("(");
        String message = references.message(name + "() takes");
        tokens.closeCall();
        yield new Expr.EnvelopeOf(message, Envelope.valueOf(constant), tokens.since(start));
      }
      default -> fold(Fold.valueOf(constant), function, start);
    };
  }

  private Expr valueArgument() {
    tokens.expect("(");
    Expr operand = operators.expression();
    tokens.closeCall();
    return operand;
  }

  private StateRef stateArgument(String function) {
    tokens.expect("(");
    StateRef state = references.state(function + "() takes");
    tokens.closeCall();
    return state;
  }

  private Expr fold(Fold fold, Token function, int start) {
    if (tokens.acceptUnknown()) {
      // It may be a list with a "for" in it.
      return new Expr.IntegerLiteral(1, tokens.since(start));
    }
    if (hasDefault(tokens.position())) {
      return extremeWithDefault(fold, function, start);
    }
    int bracket = tokens.generatorAt(tokens.position());
    if (bracket != TokenCursor.NONE) {
      Expr.Aggregate aggregate = aggregate(fold, start, start + 1, bracket, operators::expression);
      if (fold == Fold.MIN
          && minWithoutDefault == null
          && Lists.any(
              aggregate.clauses(),
              clause -> isOverThePast(clause.domain()) && Mail.of(clause).isEmpty())) {
        minWithoutDefault = aggregate.span();
      }
      return aggregate;
    }
    List<Expr> operands = new ArrayList<>();
    if (fold == Fold.MIN || fold == Fold.MAX) {
      tokens.expect("(");
      do {
        operands.add(operators.expression());
      } while (tokens.accept(",") && !tokens.peek().is(")"));
      tokens.expect(")");
    }
    if (operands.size() < 2) {
      String name = function.text();
      throw function.error(name + "() needs a \"for\", as in " + name + "(p.x for p in procs)");
    }
    return new Expr.Extreme(fold == Fold.MAX, List.copyOf(operands), tokens.since(start));
  }

  private boolean hasDefault(int bracket) {
    for (int at = bracket + 1; at < tokens.closerAt(bracket); at = tokens.closerAt(at) + 1) {
      if (tokens.at(at).is("=")) {
        return true;
      }
    }
    return false;
  }

  private static boolean isOverThePast(Domain domain) {
    return domain instanceof Domain.StateHistory
        || domain instanceof Domain.EventStates
        || domain instanceof Domain.MessageSet it && it.stage() != Expr.MessageStage.IN_FLIGHT;
  }

  /** {@code min(G, default=X)} is read as {@code min(G) if G yields anything else X}. */
  private Expr extremeWithDefault(Fold fold, Token function, int start) {
    if (fold != Fold.MIN && fold != Fold.MAX) {
      throw function.error("only min() and max() take default=");
    }
    boolean bare = tokens.forInside(tokens.position()) != TokenCursor.NONE;
    tokens.expect("(");
    int first = tokens.position();
    if (!bare && tokens.acceptUnknown()) {
      return defaultValue();
    }
    int bracket = tokens.generatorAt(first);
    if (bare || bracket == TokenCursor.NONE) {
      throw function.error(
          "default= follows a generator in parentheses, as in %s((e.x for e in events), default=-1)"
              .formatted(function.text()));
    }
    Expr.Aggregate generator = aggregate(fold, first, first, bracket, operators::expression);
    Expr fallback = defaultValue();
    Span whole = tokens.since(start);
    var extreme = new Expr.Aggregate(fold, generator.body(), generator.clauses(), whole);
    if (fallback instanceof Expr.IntegerLiteral literal && literal.value() == 0) {
      return extreme;
    }
    Span span = generator.span();
    var yields =
        new Expr.Aggregate(
            Fold.ANY, new Expr.BooleanLiteral(true, span), generator.clauses(), span);
    return new Expr.Conditional(yields, extreme, fallback, whole);
  }

  private Expr defaultValue() {
    tokens.expect(",");
    tokens.expect("default");
    tokens.expect("=");
    Expr value = operators.expression();
    tokens.closeCall();
    return value;
  }

  /**
   * The clauses are read first, although they are written later: they say what the names mean.
   * Spare brackets open from {@code outermost} up to {@code bracket}.
   */
  Expr.Aggregate aggregate(
      Fold fold, int start, int outermost, int bracket, Supplier<Expr> bodyRule) {
    tokens.moveTo(tokens.forInside(bracket));
    List<Clause> clauses = clauses();
    int afterClauses = tokens.position();
    tokens.moveTo(bracket + 1);
    Expr body = bodyRule.get();
    tokens.expect("for");
    clauses.forEach(_ -> references.leave());
    tokens.moveTo(afterClauses);
    if (!tokens.accept("]")) {
      tokens.expect(")");
    }
    for (int outer = outermost; outer < bracket; outer++) {
      tokens.accept(",");
      tokens.next();
    }
    return new Expr.Aggregate(fold, body, clauses, tokens.since(start));
  }

  /** Leaves the names of the clauses in scope. */
  List<Clause> clauses() {
    List<Clause> clauses = new ArrayList<>();
    Set<String> bound = new HashSet<>();
    while (tokens.accept("for")) {
      int start = tokens.position();
      DomainParser.Parsed parsed = domains.domain();
      Domain domain = parsed.domain();
      if (clauses.size() == Queries.MAX_DEPTH) {
        throw Queries.tooDeep(domain.span());
      }
      for (String name : domain.names()) {
        if (!bound.add(name)) {
          throw new QueryError(
              "this aggregate binds " + Json.quote(name) + " twice; use another name",
              tokens.since(start));
        }
      }
      references.enter(domain);
      Optional<Expr> filter = filter();
      clauses.add(
          parsed
              .mailOf()
              .map(state -> Mail.clause((Domain.MessageSet) domain, state, filter))
              .orElse(new Clause(domain, filter)));
    }
    return List.copyOf(clauses);
  }

  private Optional<Expr> filter() {
    int start = tokens.position() + 1;
    List<Expr> conditions = new ArrayList<>();
    while (tokens.accept("if")) {
      conditions.add(operators.disjunction());
    }
    return conditions.size() > 1
        ? Optional.of(new Expr.And(List.copyOf(conditions), tokens.since(start)))
        : conditions.stream().findFirst();
  }
}

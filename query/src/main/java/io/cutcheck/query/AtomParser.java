package io.cutcheck.query;

import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.Envelope;
import io.cutcheck.query.Expr.Fold;
import io.cutcheck.query.Expr.ProcessRef;
import io.cutcheck.query.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Parses what operators combine: literals, state, calls and aggregates. Resolves bound names. */
final class AtomParser {
  private static final List<String> FUNCTIONS =
      List.of("all any count sum min max abs name src dst lost proc".split(" "));

  private final Tokens tokens;
  private final Parser operators;
  private final List<Domain> scope = new ArrayList<>();

  AtomParser(Tokens tokens, Parser operators) {
    this.tokens = tokens;
    this.operators = operators;
  }

  Expr atom() {
    Token token = tokens.peek();
    if (token.kind() == Kind.STRING) {
      return new Expr.StringLiteral(tokens.next().text(), token.span());
    }
    if (tokens.accept("true") || tokens.accept("false")) {
      return new Expr.BooleanLiteral(token.is("true"), token.span());
    }
    if (atSubject()) {
      return state();
    }
    if (tokens.accept("(")) {
      Expr inner = operators.expression();
      tokens.expect(")");
      return inner;
    }
    if (token.kind() == Kind.NAME) {
      return call();
    }
    throw tokens.unexpected("a value");
  }

  /** Whether a process or a message comes next: p, proc("n1"), or either in parentheses. */
  private boolean atSubject() {
    int ahead = 0;
    while (tokens.peek(ahead).is("(")) {
      ahead++;
    }
    Token first = tokens.peek(ahead);
    boolean call = tokens.peek(ahead + 1).is("(");
    if (first.kind() != Kind.NAME || first.is("true") || first.is("false")) {
      return false;
    }
    int end = ahead + (!call ? 1 : tokens.peek(ahead + 3).is(",") ? 5 : 4);
    for (int closer = 0; closer < ahead; closer++) {
      if (!tokens.peek(end + closer).is(")")) {
        return false;
      }
    }
    return !call || first.is("proc");
  }

  private Expr state() {
    int start = tokens.position();
    ProcessRef subject = subject();
    Span subjectSpan = tokens.since(start);
    String key;
    if (tokens.accept(".")) {
      Token word = tokens.peek();
      if (word.kind() == Kind.KEYWORD) {
        throw word.error("this is a Python keyword; write [\"" + word.text() + "\"] instead");
      }
      key = tokens.expect(Kind.NAME, "a name").text();
    } else if (tokens.accept("[")) {
      key = string();
      tokens.expect("]");
    } else {
      String advice =
          isMessage(subject)
              ? "a message is not a value; read a field, as in m.kind, or use src(m) or dst(m)"
              : "a process is not a value; read a variable, as in p.term, or use name(p)";
      throw new QueryError(advice, subjectSpan);
    }
    return subject instanceof ProcessRef.Bound(String name) && isMessage(subject)
        ? new Expr.FieldOf(name, key, tokens.since(start))
        : new Expr.VariableOf(subject, key, tokens.since(start));
  }

  /** A named process, or a name that is bound to a process or to a message. */
  private ProcessRef subject() {
    int parentheses = tokens.open();
    Token word = tokens.expect(Kind.NAME, "a process or a message");
    ProcessRef subject;
    if (word.is("proc") && tokens.accept("(")) {
      int start = tokens.position();
      subject = new ProcessRef.Named(string(), tokens.since(start));
      tokens.closeCall();
    } else if (binding(word.text()).isPresent()) {
      subject = new ProcessRef.Bound(word.text());
    } else {
      throw word.error(
          Json.quote(word.text())
              + " is not bound by any \"for\"; read state as in any(p.x for p in procs) or"
              + " proc(\"n1\").x");
    }
    tokens.close(parentheses);
    return subject;
  }

  private Optional<Domain> binding(String name) {
    return scope.reversed().stream().filter(domain -> domain.binds(name)).findFirst();
  }

  private boolean isMessage(ProcessRef subject) {
    return subject instanceof ProcessRef.Bound(String name)
        && binding(name).orElseThrow() instanceof Domain.InFlight;
  }

  private Expr call() {
    int start = tokens.position();
    Token function = tokens.next();
    if (function.is("procs") || function.is("pairs")) {
      throw function.error("this is a domain; it follows \"in\", as in any(p.x for p in procs)");
    }
    if (!FUNCTIONS.contains(function.text())) {
      throw function.error(
          "no function " + Json.quote(function.text()) + Near.hint(function.text(), FUNCTIONS));
    }
    String constant = function.text().toUpperCase(Locale.ROOT);
    return switch (function.text()) {
      case "abs" -> {
        tokens.expect("(");
        Expr operand = operators.expression();
        tokens.closeCall();
        yield new Expr.Abs(operand, tokens.since(start));
      }
      case "name" -> new Expr.NameOf(argument(function, false), tokens.since(start));
      case "src", "dst", "lost" -> {
        String message = ((ProcessRef.Bound) argument(function, true)).name();
        yield new Expr.EnvelopeOf(message, Envelope.valueOf(constant), tokens.since(start));
      }
      default -> fold(Fold.valueOf(constant), function, start);
    };
  }

  private ProcessRef argument(Token function, boolean message) {
    tokens.expect("(");
    int start = tokens.position();
    ProcessRef subject = subject();
    if (isMessage(subject) != message) {
      throw new QueryError(
          function.text() + "() takes " + (message ? "a message" : "a process"),
          tokens.since(start));
    }
    tokens.closeCall();
    return subject;
  }

  private Expr fold(Fold fold, Token function, int start) {
    int bracket = tokens.position();
    while (tokens.forInside(bracket) == Tokens.NONE && tokens.wrapsBracket(bracket)) {
      bracket++;
    }
    if (tokens.forInside(bracket) != Tokens.NONE) {
      return aggregate(fold, start, bracket);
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

  /** The domain is read first, although it is written later: it says what the names mean. */
  private Expr aggregate(Fold fold, int start, int bracket) {
    tokens.moveTo(tokens.forInside(bracket) + 1);
    Domain domain = domain();
    int afterDomain = tokens.position();
    scope.add(domain);
    tokens.moveTo(bracket + 1);
    Expr body = operators.expression();
    tokens.expect("for");
    tokens.moveTo(afterDomain);
    Optional<Expr> filter = filter();
    scope.removeLast();
    if (!tokens.accept("]")) {
      tokens.expect(")");
    }
    for (int outer = start + 1; outer < bracket; outer++) {
      tokens.accept(",");
      tokens.next();
    }
    return new Expr.Aggregate(fold, body, domain, filter, tokens.since(start));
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

  private Domain domain() {
    int parentheses = tokens.open();
    Token first = newName();
    Token second = tokens.accept(",") ? newName() : null;
    tokens.accept(",");
    tokens.close(parentheses);
    tokens.expect("in");
    parentheses = tokens.open();
    int start = tokens.position();
    if (tokens.peek().is("pairs") != (second != null)) {
      throw tokens.peek().error("two names go with pairs, as in \"for p, q in pairs(procs)\"");
    }
    Domain domain;
    if (tokens.accept("pairs")) {
      if (first.is(second.text())) {
        throw second.error("the two processes of a pair need different names");
      }
      tokens.expect("(");
      Glob glob = processes("procs or procs(\"glob\")");
      tokens.closeCall();
      domain = new Domain.Pairs(first.text(), second.text(), glob, tokens.since(start));
    } else if (tokens.accept("inflight")) {
      domain = new Domain.InFlight(first.text(), tokens.since(start));
    } else {
      Glob glob = processes("procs, procs(\"glob\"), inflight or pairs(procs)");
      domain = new Domain.Processes(first.text(), glob, tokens.since(start));
    }
    tokens.close(parentheses);
    return domain;
  }

  private Token newName() {
    Token name = tokens.expect(Kind.NAME, "a name");
    if (name.is("true") || name.is("false")) {
      throw name.error("a literal can't be used as a name");
    }
    return name;
  }

  private Glob processes(String expected) {
    int parentheses = tokens.open();
    if (!tokens.accept("procs")) {
      throw tokens.unexpected(expected);
    }
    Glob glob = Glob.ALL;
    if (tokens.accept("(")) {
      glob = new Glob(string());
      tokens.closeCall();
    }
    tokens.close(parentheses);
    return glob;
  }

  private String string() {
    int parentheses = tokens.open();
    String value = tokens.expect(Kind.STRING, "a string in double quotes").text();
    tokens.close(parentheses);
    return value;
  }
}

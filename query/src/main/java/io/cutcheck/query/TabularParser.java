package io.cutcheck.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Parses the {@link Tabular} forms. */
final class TabularParser {
  /** A suite's own definitions and parameters hide these. */
  static final List<String> NAMES =
      List.of(
          "distinct",
          "percentile",
          "cycle",
          "reaches",
          "linearizable",
          "write",
          "swap",
          "read",
          "ensure",
          "differs",
          "append",
          "enqueue",
          "dequeue");

  private static final String EDGES =
      "a generator of edges, as in ((t, p.waits[t]) for p in procs for t in p.waits)";
  private static final String OPERATIONS =
      "a generator of operations, as in (write(m.key, m.value, sender(m)) for m in sent)";
  private static final String WHOLE_QUERY =
      "linearizable() judges schedules and not cuts, so it is a whole query: write \"possibly not"
          + " linearizable(...)\" or \"definitely not linearizable(...)\"";
  private static final Map<String, String> SIGNATURES =
      Map.of(
          "write",
          "write(key, value, call, answer)",
          "swap",
          "swap(key, old, value, call, answer)",
          "read",
          "read(key, value, call, answer)",
          "ensure",
          "ensure(key, old, value, call, answer)",
          "differs",
          "differs(key, value, call, answer)",
          "append",
          "append(key, text, call, answer)",
          "enqueue",
          "enqueue(key, value, call, answer)",
          "dequeue",
          "dequeue(key, value, call, answer)");

  private final TokenCursor tokens;
  private final OperatorParser operators;
  private final AtomParser atoms;

  TabularParser(TokenCursor tokens, OperatorParser operators, AtomParser atoms) {
    this.tokens = tokens;
    this.operators = operators;
    this.atoms = atoms;
  }

  /** A call of one of the {@link #NAMES}, in the place of a value. */
  Expr call() {
    int start = tokens.position();
    Token function = tokens.next();
    if (function.is("distinct") || function.is("percentile")) {
      return statistic(function, start);
    } else if (function.is("cycle")) {
      return new Tabular.Graph(Optional.empty(), arguments(this::edge, EDGES), tokens.since(start));
    } else if (!function.is("reaches")) {
      throw function.error(
          function.is("linearizable")
              ? WHOLE_QUERY
              : "this is an operation; a generator of linearizable() yields it, as in \"possibly not linearizable((%s for ...), ...)\""
                  .formatted(SIGNATURES.get(function.text())));
    }
    if (tokens.forInside(start + 1) != TokenCursor.NONE || tokens.commasInside(start + 1) < 2) {
      throw function.error(
          "write reaches(a, b, G, ...): two nodes, and then each generator in parentheses");
    }
    tokens.expect("(");
    Tabular.Row ends = twoNodes();
    tokens.expect(",");
    return new Tabular.Graph(Optional.of(ends), generators(this::edge, EDGES), tokens.since(start));
  }

  private Expr statistic(Token function, int start) {
    int open = tokens.position();
    if (tokens.acceptUnknown()) {
      return new Expr.IntegerLiteral(1, tokens.since(start));
    }
    if (function.is("distinct")) {
      if (tokens.generatorAt(open) == TokenCursor.NONE) {
        throw function.error("distinct() needs a \"for\", as in distinct(p.leader for p in procs)");
      }
      return new Tabular.Distinct(
          generator(this::oneNode, "distinct((a, b) for ...)"), tokens.since(start));
    }
    String advice =
        "write percentile(Q, (x for ...)), with Q from 1 to 100 and the generator in parentheses";
    if (tokens.forInside(open) != TokenCursor.NONE || tokens.commasInside(open) != 1) {
      throw function.error(advice);
    }
    tokens.expect("(");
    Expr share = operators.expression();
    long percent =
        share instanceof Expr.IntegerLiteral it ? it.value() : tokens.hasUnknownSince(open) ? 1 : 0;
    if (percent < 1 || percent > 100) {
      throw new QueryError("this must be an integer literal from 1 to 100", share.span());
    }
    tokens.expect(",");
    if (tokens.acceptUnknown()) {
      tokens.closeCall();
      return share;
    }
    int first = tokens.position();
    int bracket = tokens.generatorAt(first);
    if (bracket == TokenCursor.NONE) {
      throw function.error(advice);
    }
    Expr.Aggregate values =
        atoms.aggregate(Expr.Fold.MAX, first, first, bracket, operators::expression);
    tokens.closeCall();
    return new Tabular.Percentile((int) percent, values, tokens.since(start));
  }

  private Tabular.Row oneNode() {
    int start = tokens.position();
    return new Tabular.Row(
        Tabular.RowKind.EDGE, List.of(node()), List.of(), List.of(), tokens.since(start));
  }

  /** A generator in parentheses, of values of any type or of flat tuples of those. */
  Expr.Aggregate generatorOfValues(String expected) {
    return generator(
        () -> {
          int start = tokens.position();
          return new Tabular.Row(
              Tabular.RowKind.EDGE, List.of(), node().values(), List.of(), tokens.since(start));
        },
        expected);
  }

  /** {@code not linearizable(...)}, if that comes next. Nothing may follow it. */
  Optional<Expr> notLinearizable() {
    int start = tokens.position();
    int parentheses = tokens.open();
    boolean negated = tokens.accept("not");
    parentheses += tokens.open();
    Token word = tokens.peek();
    if (!negated || !word.is("linearizable") || !tokens.peek(1).is("(")) {
      tokens.moveTo(start);
      return Optional.empty();
    }
    tokens.next();
    List<Expr.Aggregate> generators = arguments(this::operation, OPERATIONS);
    if (tokens.position() + parentheses != tokens.end()
        && !tokens.peek(parentheses).is(ModelParser.KEYWORD)) {
      throw word.error(WHOLE_QUERY);
    }
    tokens.close(parentheses);
    Span span = tokens.since(start);
    List<Model> models = new ArrayList<>();
    while (!DeriveParser.isNext(tokens) && tokens.accept(ModelParser.KEYWORD)) {
      models.add(new ModelParser(tokens, operators).model());
    }
    return Optional.of(new Tabular.NotLinearizable(generators, List.copyOf(models), span));
  }

  /** Refuses a step that no model of the query has, or that takes other arguments. */
  static void requireKnownSteps(Tabular.NotLinearizable form) {
    List<Model.Step> steps = Lists.flatMap(form.models(), Model::steps);
    for (Tabular.Row row :
        Lists.filter(form.operations(), it -> it.kind() == Tabular.RowKind.STEP)) {
      Model.Step step =
          steps.stream().filter(it -> it.name().equals(row.name())).findFirst().orElse(null);
      if (step == null) {
        throw new QueryError(
            "no model has the step %s; a suite declares one under [model.NAME]%s"
                .formatted(
                    row.name(), SpellingHint.among(row.name(), Lists.map(steps, Model.Step::name))),
            row.span());
      } else if (step.arguments().size() != row.values().size()) {
        List<String> all =
            Lists.concat(Lists.concat(List.of("key"), step.arguments()), List.of("call", "answer"));
        throw otherArguments("%s(%s)".formatted(row.name(), String.join(", ", all)), row.span());
      }
    }
  }

  private static QueryError otherArguments(String signature, Span span) {
    return new QueryError(
        "this takes other arguments; write %s, or leave out an answer that never came"
            .formatted(signature),
        span);
  }

  /** A query that starts with {@code for}. */
  Expr forEach() {
    List<Expr.Clause> clauses = atoms.clauses();
    if (!tokens.accept(":") || !tokens.accept("definitely")) {
      throw tokens
          .peek()
          .error(
              "write \"for ...: definitely ...\"; to ask whether something is possible for some"
                  + " binding, write \"possibly any(... for ...)\"");
    }
    Expr body = operators.expression();
    Mail.requireInCut(
        body,
        clauses.stream()
            .map(Expr.Clause::domain)
            .filter(
                it ->
                    !(it instanceof Expr.Domain.Processes
                        || it instanceof Expr.Domain.ProcessPairs))
            .flatMap(it -> it.names().stream())
            .collect(Collectors.toSet()));
    Span whole = tokens.since(0);
    return new Tabular.ForEach(new Expr.Aggregate(Expr.Fold.ALL, body, clauses, whole), whole);
  }

  /** The only generator needs no parentheses of its own. */
  private List<Expr.Aggregate> arguments(Supplier<Tabular.Row> row, String expected) {
    if (tokens.forInside(tokens.position()) != TokenCursor.NONE) {
      return List.of(generator(row, expected));
    }
    tokens.expect("(");
    return generators(row, expected);
  }

  private List<Expr.Aggregate> generators(Supplier<Tabular.Row> row, String expected) {
    List<Expr.Aggregate> generators = new ArrayList<>();
    do {
      if (!tokens.acceptUnknown()) {
        generators.add(generator(row, expected));
      }
    } while (tokens.accept(",") && !tokens.peek().is(")"));
    tokens.expect(")");
    return List.copyOf(generators);
  }

  private Expr.Aggregate generator(Supplier<Tabular.Row> row, String expected) {
    int start = tokens.position();
    int bracket = tokens.generatorAt(start);
    if (bracket == TokenCursor.NONE) {
      throw tokens.unexpected(expected);
    }
    if (hasStrayComma(bracket)) {
      throw tokens
          .peek()
          .error("each generator, and each edge, needs parentheses of its own; write " + expected);
    }
    return atoms.aggregate(Expr.Fold.ANY, start, start, bracket, row::get);
  }

  /** In a generator, a comma stands only between the two names of a pair. */
  private boolean hasStrayComma(int bracket) {
    boolean amongNames = false;
    for (int at = bracket + 1; at < tokens.closerAt(bracket) - 1; at = tokens.closerAt(at) + 1) {
      Token token = tokens.at(at);
      if (token.is(",") && !amongNames) {
        return true;
      }
      amongNames = token.is("for") || amongNames && !token.is("in");
    }
    return false;
  }

  private Tabular.Row edge() {
    int start = tokens.position();
    if (tokens.acceptUnknown()) {
      return unknownRow(start);
    }
    int parentheses = openTuple();
    if (parentheses == 0 || tokens.commasInside(tokens.position() - 1) == 0) {
      throw tokens.peek().error("an edge is a pair of nodes; write " + EDGES);
    }
    Tabular.Row edge = twoNodes();
    if (tokens.accept(",") && !tokens.peek().is(")")) {
      throw tokens
          .peek()
          .error("an edge has two nodes; a node may be a tuple, as in ((a, b), (c, d))");
    }
    tokens.close(parentheses);
    return edge;
  }

  private Tabular.Row twoNodes() {
    int start = tokens.position();
    Tabular.NodeExpr from = node();
    tokens.expect(",");
    return new Tabular.Row(
        Tabular.RowKind.EDGE, List.of(from, node()), List.of(), List.of(), tokens.since(start));
  }

  private Tabular.Row operation() {
    int start = tokens.position();
    if (tokens.acceptUnknown()) {
      return unknownRow(start);
    }
    int parentheses = tokens.open();
    Token function = tokens.peek();
    boolean isStep = tokens.atStepOfModel(tokens.position());
    if (!isStep
        && (function.kind() != Token.Kind.NAME
            || !SIGNATURES.containsKey(function.text())
            || !tokens.peek(1).is("("))) {
      throw tokens.unexpected(
          "write(key, value, call), or a swap, read, differs, append, enqueue, dequeue or"
              + " MODEL.STEP");
    }
    String name =
        tokens.next().text() + (isStep ? tokens.next().text() + tokens.next().text() : "");
    var kind =
        isStep
            ? Tabular.RowKind.STEP
            : Tabular.RowKind.valueOf(name.replace("ensure", "swap").toUpperCase(Locale.ROOT));
    int left = tokens.commasInside(tokens.position());
    int least =
        isStep || kind == Tabular.RowKind.DEQUEUE ? 0 : kind == Tabular.RowKind.SWAP ? 2 : 1;
    int most = isStep ? left : Math.max(least, 1);
    if (left <= least || left > most + 2) {
      throw otherArguments(
          SIGNATURES.getOrDefault(name, name + "(key, ..., call, answer)"), function.span());
    }
    tokens.expect("(");
    Tabular.NodeExpr key = node();
    List<Expr> values = new ArrayList<>();
    List<Expr.StateRef> times = new ArrayList<>();
    for (; left > 0; left--) {
      tokens.expect(",");
      if (values.size() < least || left > 2 || left == 2 && values.size() < most && !atState()) {
        values.add(operators.expression());
      } else {
        times.add(operators.references().state("a call or an answer is"));
      }
    }
    tokens.accept(",");
    tokens.close(1 + parentheses);
    return new Tabular.Row(
        kind, name, List.of(key), List.copyOf(values), List.copyOf(times), tokens.since(start));
  }

  private boolean atState() {
    ReferenceParser references = operators.references();
    return references.atReference() && !references.atMember() && !references.atIdentity();
  }

  Tabular.NodeExpr node() {
    int parentheses = openTuple();
    if (parentheses == 0) {
      return new Tabular.NodeExpr(List.of(operators.expression()), false);
    }
    List<Expr> values = new ArrayList<>();
    do {
      if (openTuple() > 0) {
        throw tokens.peek().error("a node's tuple is flat; write (a, b, c) for (a, (b, c))");
      }
      values.add(operators.expression());
    } while (tokens.accept(",") && !tokens.peek().is(")"));
    tokens.close(parentheses);
    return new Tabular.NodeExpr(List.copyOf(values), true);
  }

  /** Passes the opening parentheses of a tuple, and counts them. Before anything else it stays. */
  private int openTuple() {
    for (int at = tokens.position(); tokens.at(at).is("("); at++) {
      int closer = tokens.closerAt(at);
      if (tokens.forInside(at) == TokenCursor.NONE
          && (tokens.commasInside(at) > 0 || tokens.at(closer - 1).is(","))) {
        int count = at + 1 - tokens.position();
        tokens.moveTo(at + 1);
        return count;
      } else if (tokens.closerAt(at + 1) != closer - 1) {
        break;
      }
    }
    return 0;
  }

  private Tabular.Row unknownRow(int start) {
    return new Tabular.Row(
        Tabular.RowKind.EDGE, List.of(), List.of(), List.of(), tokens.since(start));
  }
}

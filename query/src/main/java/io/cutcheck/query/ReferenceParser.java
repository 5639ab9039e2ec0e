package io.cutcheck.query;

import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.MapRef;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.query.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Parses references to the things that are not values: states, messages and maps. It keeps the
 * scope, since only the clause that binds a name says which of them the name is.
 */
final class ReferenceParser {
  static final List<String> STATE_FUNCTIONS = List.of("proc", "prev", "sender", "receiver");

  /** In 1.0 a bound name did not hide these, and its queries keep their meaning. */
  static final Set<String> NEVER_HIDDEN =
      Set.of(
          "all any count sum min max abs name src dst lost proc procs pairs inflight".split(" "));

  /** What an {@linkplain TokenCursor#takeForUnknown unknown} name is read as. */
  private static final StateRef ANY_STATE = new StateRef.Bound("_");

  private final TokenCursor tokens;
  private final List<Domain> scope = new ArrayList<>();

  ReferenceParser(TokenCursor tokens) {
    this.tokens = tokens;
  }

  void enter(Domain domain) {
    scope.add(domain);
  }

  void leave() {
    scope.removeLast();
  }

  boolean isBound(String name) {
    return binding(name).isPresent();
  }

  boolean isKey(String name) {
    Domain domain = binding(name).orElse(null);
    return domain instanceof Domain.PresentKeys || domain instanceof Domain.AllKeys;
  }

  private boolean isMessage(String name) {
    return binding(name).orElse(null) instanceof Domain.MessageSet;
  }

  private Optional<Domain> binding(String name) {
    return scope.reversed().stream().filter(domain -> domain.binds(name)).findFirst();
  }

  /** Refuses the use of a built-in function or domain whose name is bound. */
  void requireVisible(Token builtIn) {
    if (isBound(builtIn.text()) && !NEVER_HIDDEN.contains(builtIn.text())) {
      throw builtIn.error(
          "a \"for\" binds this name, which hides the built-in one; bind another name");
    }
  }

  /** Whether a state or a message comes next, perhaps in parentheses. */
  boolean atReference() {
    return length(0) != TokenCursor.NONE;
  }

  /** Whether a state or a message comes next, and then one of its variables or fields. */
  boolean atMember() {
    int length = length(0);
    return length != TokenCursor.NONE
        && (tokens.peek(length).is(".") || tokens.peek(length).is("["));
  }

  /** Whether a state or a message comes next, and then {@code ==} or {@code !=}. */
  boolean atIdentity() {
    int length = length(0);
    return length != TokenCursor.NONE
        && (tokens.peek(length).is("==") || tokens.peek(length).is("!="))
        && (tokens.unknownLength(0) == TokenCursor.NONE || isWholeReference(length + 1));
  }

  /** Whether what starts so many tokens ahead can only be a state or a message. */
  private boolean isWholeReference(int ahead) {
    int length = length(ahead);
    return length != TokenCursor.NONE
        && tokens.unknownLength(ahead) == TokenCursor.NONE
        && !tokens.peek(length).is(".")
        && !tokens.peek(length).is("[");
  }

  /** Whether the reference that comes next is to a message. */
  boolean atMessage() {
    int ahead = 0;
    while (tokens.peek(ahead).is("(")) {
      ahead++;
    }
    Token word = tokens.peek(ahead);
    return word.kind() == Kind.NAME && isMessage(word.text()) && !tokens.peek(ahead + 1).is("(");
  }

  /** How many tokens ahead the reference that starts so many ahead ends, or NONE if none starts. */
  private int length(int ahead) {
    if (tokens.unknownLength(ahead) != TokenCursor.NONE) {
      return tokens.unknownLength(ahead);
    }
    Token first = tokens.peek(ahead);
    if (first.is("(")) {
      int inner = length(ahead + 1);
      return inner != TokenCursor.NONE && tokens.peek(inner).is(")") ? inner + 1 : TokenCursor.NONE;
    }
    if (first.kind() != Kind.NAME || first.is("true") || first.is("false")) {
      return TokenCursor.NONE;
    }
    if (tokens.peek(ahead + 1).is("(")) {
      return STATE_FUNCTIONS.contains(first.text())
          ? tokens.closer(ahead + 1) + 1
          : TokenCursor.NONE;
    }
    boolean value =
        isKey(first.text())
            || (first.is("ended") || first.is(QueryMarks.TIMED)) && !isBound(first.text());
    return value ? TokenCursor.NONE : ahead + 1;
  }

  /** A state. {@code user} says what needs it, for the error: "name() takes". */
  StateRef state(String user) {
    if (tokens.acceptUnknown()) {
      return ANY_STATE;
    }
    int start = tokens.position();
    int parentheses = tokens.open();
    Token word = tokens.expect(Kind.NAME, "a process or another state");
    StateRef state;
    if (STATE_FUNCTIONS.contains(word.text()) && tokens.accept("(")) {
      requireVisible(word);
      int argument = tokens.position();
      state =
          switch (word.text()) {
            case "proc" -> new StateRef.Named(tokens.string(), tokens.since(argument));
            case "prev" -> new StateRef.Previous(state("prev() takes"));
            case "sender" -> new StateRef.Sender(message("sender() takes"));
            default -> new StateRef.Receiver(message("receiver() takes"), tokens.since(argument));
          };
      tokens.closeCall();
    } else {
      requireBound(word);
      if (isMessage(word.text()) || isKey(word.text())) {
        String found =
            isKey(word.text()) ? "a key" : "a message; use sender(" + word.text() + ") for a state";
        throw new QueryError(
            user + " a process or another state, but this is " + found, tokens.since(start));
      }
      state = new StateRef.Bound(word.text());
    }
    tokens.close(parentheses);
    return state;
  }

  /** The name of a message. */
  String message(String user) {
    if (tokens.acceptUnknown()) {
      return "_";
    }
    int start = tokens.position();
    int parentheses = tokens.open();
    Token word = tokens.expect(Kind.NAME, "a message");
    boolean call = tokens.peek().is("(");
    if (!call) {
      requireBound(word);
    }
    if (call || !isMessage(word.text())) {
      throw new QueryError(user + " a message", tokens.since(start));
    }
    tokens.close(parentheses);
    return word.text();
  }

  private void requireBound(Token word) {
    if (!isBound(word.text())) {
      throw word.error(
          Json.quote(word.text())
              + " is not bound by any \"for\"; read state as in any(p.x for p in procs) or"
              + " proc(\"n1\").x");
    }
  }

  /** A variable of a state, or a field of a message. */
  Expr member() {
    int start = tokens.position();
    if (tokens.acceptUnknown()) {
      // A variable may be a value or a map, so it does for all that has no member of its own.
      var read =
          new Expr.VariableOf(
              ANY_STATE, atMemberName() ? memberName(start, "") : "_", tokens.since(start));
      refuseMethodCall(read);
      return read;
    }
    if (atMessage()) {
      String message = message("this needs");
      String advice =
          "a message is not a value; read a field, as in m.kind, or use src(m) or dst(m)";
      return new Expr.FieldOf(message, memberName(start, advice), tokens.since(start));
    }
    StateRef state = state("this needs");
    String advice = "a process is not a value; read a variable, as in p.term, or use name(p)";
    var read = new Expr.VariableOf(state, memberName(start, advice), tokens.since(start));
    refuseMethodCall(read);
    return read;
  }

  private boolean atMemberName() {
    int parentheses = 0;
    while (tokens.peek(1 + parentheses).is("(")) {
      parentheses++;
    }
    boolean isString =
        tokens.peek(1 + parentheses).kind() == Kind.STRING
            && tokens.peek(2 + 2 * parentheses).is("]");
    return tokens.peek().is(".")
        || tokens.peek().is("[") && (isString || tokens.unknownLength(1) == tokens.closer(0));
  }

  /** Python's habits with dictionaries, each with the spelling that a query has for it. */
  private void refuseMethodCall(Expr.VariableOf read) {
    if (!tokens.peek().is(".") || !tokens.peek(2).is("(")) {
      return;
    }
    String map = read.state().boundName().orElse("p") + "." + read.variable();
    String advice =
        switch (tokens.peek(1).text()) {
          case "values", "items" ->
              "; take the keys and look each up, as in sum(%s[k] for k in %1$s)";
          case "keys" -> "; write \"for k in %s\"";
          case "get" -> "; write %s[k], which gives 0, false or \"\" for an absent key";
          case "startswith", "endswith" -> "; to choose processes by name, use procs(\"glob\")";
          default -> "";
        };
    throw tokens.peek(1).error("a query has no methods" + advice.formatted(map));
  }

  private String memberName(int start, String adviceIfNone) {
    if (tokens.accept(".")) {
      Token word = tokens.peek();
      if (word.kind() == Kind.KEYWORD) {
        throw word.error("this is a Python keyword; write [\"" + word.text() + "\"] instead");
      }
      return tokens.expect(Kind.NAME, "a name").text();
    }
    if (tokens.accept("[")) {
      String name = tokens.string();
      tokens.expect("]");
      return name;
    }
    throw new QueryError(adviceIfNone, tokens.since(start));
  }

  /** {@code a == b} or {@code a != b}, for two states or two messages. */
  Expr identity() {
    int start = tokens.position();
    int right = length(0) + 1;
    if (tokens.unknownLength(0) != TokenCursor.NONE
        || tokens.unknownLength(right) != TokenCursor.NONE) {
      anyReference();
      tokens.next();
      anyReference();
      return new Expr.SameState(ANY_STATE, ANY_STATE, false, tokens.since(start));
    }
    String message = atMessage() ? message("this needs") : null;
    StateRef state = message == null ? state("this needs") : null;
    Span left = tokens.since(start);
    boolean negated = tokens.next().is("!=");
    if (!atReference() || atMember() || atMessage() != (message != null)) {
      throw new QueryError(
          message != null
              ? "a message is not a value, and equals only a message; read a field, as in m.kind"
              : "a process is not a value, and equals only a state; read a variable, as in p.term,"
                  + " or use name(p)",
          left);
    }
    return message != null
        ? new Expr.SameMessage(message, message("this needs"), negated, tokens.since(start))
        : new Expr.SameState(state, state("this needs"), negated, tokens.since(start));
  }

  void anyReference() {
    if (atMessage()) {
      message("this needs");
    } else {
      state("this needs");
    }
  }

  /** Takes what was parsed as a variable for the map of that name. */
  static MapRef asMap(Expr expr, String adviceIfNone) {
    return switch (expr) {
      case Expr.VariableOf read -> new MapRef(read.state(), read.variable(), read.span());
      case Expr.FieldOf _ ->
          throw new QueryError("a message's data has no maps; " + adviceIfNone, expr.span());
      default -> throw new QueryError(adviceIfNone, expr.span());
    };
  }
}

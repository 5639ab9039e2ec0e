package io.cutcheck.query;

import io.cutcheck.query.Token.Kind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A cursor over a query's tokens, whose brackets are known to match. */
final class TokenCursor {
  static final int NONE = -1;

  private final List<Token> tokens;
  private final int[] closers;
  private final Set<String> unknown = new HashSet<>();
  private int at;

  TokenCursor(List<Token> tokens) {
    this.tokens = tokens;
    this.closers = new int[tokens.size()];
    Deque<Integer> open = new ArrayDeque<>();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      closers[index] = index;
      if (token.is("(") || token.is("[")) {
        open.push(index);
        if (open.size() > Queries.MAX_DEPTH) {
          throw Queries.tooDeep(token.span());
        }
      } else if (token.is(")") || token.is("]")) {
        if (open.isEmpty() || tokens.get(open.peek()).is("(") != token.is(")")) {
          throw token.error("this \"" + token.text() + "\" closes nothing");
        }
        closers[open.pop()] = index;
      }
    }
    if (!open.isEmpty()) {
      Token token = tokens.get(open.peek());
      throw token.error("this \"" + token.text() + "\" is never closed");
    }
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int ahead) {
    return tokens.get(Math.min(at + ahead, tokens.size() - 1));
  }

  /** The token at a position. Neither this nor {@link #closerAt} depends on the cursor. */
  Token at(int position) {
    return tokens.get(position);
  }

  /** Whether {@code MODEL.STEP(} starts at this position. */
  boolean atStepOfModel(int position) {
    return position + 3 < end()
        && at(position).kind() == Kind.NAME
        && at(position + 1).is(".")
        && at(position + 2).kind() == Kind.NAME
        && at(position + 3).is("(");
  }

  /** The position of the end of the text. */
  int end() {
    return tokens.size() - 1;
  }

  /** The position at which the bracket closes that opens there; for another token, its own. */
  int closerAt(int position) {
    return closers[position];
  }

  Token next() {
    return tokens.get(at++);
  }

  boolean accept(String spelling) {
    boolean found = peek().is(spelling);
    if (found) {
      at++;
    }
    return found;
  }

  void expect(String spelling) {
    if (!accept(spelling)) {
      throw unexpected("\"" + spelling + "\"");
    }
  }

  Token expect(Kind kind, String what) {
    if (peek().kind() != kind) {
      throw unexpected(what);
    }
    return next();
  }

  /** Passes any opening parentheses, and counts them for {@link #close}. */
  int open() {
    int count = 0;
    while (accept("(")) {
      count++;
    }
    return count;
  }

  void close(int count) {
    for (int closed = 0; closed < count; closed++) {
      expect(")");
    }
  }

  /**
   * Lets a name stand for anything, as an argument does in a definition that is parsed without a
   * use. A query has no such names.
   */
  void takeForUnknown(String name) {
    unknown.add(name);
  }

  /**
   * How many tokens ahead an unknown name ends that starts so many ahead, or NONE. It may be
   * called, and in parentheses.
   */
  int unknownLength(int ahead) {
    if (unknown.isEmpty()) {
      return NONE;
    }
    if (peek(ahead).is("(")) {
      int inner = unknownLength(ahead + 1);
      return inner != NONE && peek(inner).is(")") ? inner + 1 : NONE;
    }
    if (peek(ahead).kind() != Kind.NAME || !unknown.contains(peek(ahead).text())) {
      return NONE;
    }
    return peek(ahead + 1).is("(") ? closer(ahead + 1) + 1 : ahead + 1;
  }

  boolean acceptUnknown() {
    int length = unknownLength(0);
    at += Math.max(length, 0);
    return length != NONE;
  }

  /** Whether there is one among the tokens from that position to the last one taken. */
  boolean hasUnknownSince(int position) {
    return tokens.subList(position, at).stream()
        .anyMatch(token -> token.kind() == Kind.NAME && unknown.contains(token.text()));
  }

  /** A string literal, perhaps in parentheses. */
  String string() {
    if (acceptUnknown()) {
      return "";
    }
    int parentheses = open();
    String value = expect(Kind.STRING, "a string in double quotes").text();
    close(parentheses);
    return value;
  }

  /** How many tokens ahead the bracket closes that opens so many ahead. */
  int closer(int ahead) {
    return closers[at + ahead] - at;
  }

  /** Ends an argument list, which may have a trailing comma. */
  void closeCall() {
    accept(",");
    expect(")");
  }

  int position() {
    return at;
  }

  void moveTo(int position) {
    at = position;
  }

  /** From the token at that position to the last one taken. */
  Span since(int position) {
    return tokens.get(position).span().through(tokens.get(at - 1).span());
  }

  /** The position of the {@code for} directly inside the bracket that opens there, or NONE. */
  int forInside(int bracket) {
    for (int index = bracket + 1; index < closers[bracket]; index = closers[index] + 1) {
      if (tokens.get(index).is("for")) {
        return index;
      }
    }
    return NONE;
  }

  /** The commas directly inside the bracket that opens there, without a trailing one. */
  int commasInside(int bracket) {
    int commas = 0;
    for (int index = bracket + 1; index < closers[bracket] - 1; index = closers[index] + 1) {
      commas += tokens.get(index).is(",") ? 1 : 0;
    }
    return commas;
  }

  /** The bracket with a {@code for} that opens there, perhaps inside spare ones; or NONE. */
  int generatorAt(int position) {
    int bracket = position;
    while (closers[bracket] > bracket + 1 && forInside(bracket) == NONE && wrapsBracket(bracket)) {
      bracket++;
    }
    return forInside(bracket) == NONE ? NONE : bracket;
  }

  /** Whether the bracket that opens there holds one other bracket and nothing else. */
  boolean wrapsBracket(int bracket) {
    int inner = closers[bracket + 1];
    int after = tokens.get(inner + 1).is(",") ? inner + 2 : inner + 1;
    return inner > bracket + 1 && after == closers[bracket];
  }

  QueryError unexpected(String expected) {
    Token token = peek();
    String found =
        switch (token.kind()) {
          case END -> "the end of the query";
          case STRING -> "a string";
          default -> Json.quote(token.text());
        };
    String hint =
        token.kind() != Kind.KEYWORD
            ? ""
            : switch (token.text()) {
              case "True" -> "; write true";
              case "False" -> "; write false";
              case "None" -> "; an unset value reads as 0, false or \"\"";
              case "is" -> "; write == or !=";
              case "for" -> "; \"for\" belongs in an aggregate, as in any(p.x for p in procs)";
              default -> "";
            };
    return token.error("expected " + expected + ", found " + found + hint);
  }
}

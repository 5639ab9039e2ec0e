package io.cutcheck.query;

import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.MessageStage;
import io.cutcheck.query.Token.Kind;
import java.util.List;
import java.util.Optional;

/** Parses the part of a clause between {@code for} and its filter: {@code p in procs}. */
final class DomainParser {
  static final List<String> DOMAINS =
      List.of("procs", "pairs", "inflight", "sent", "received", "events", "history", "keys");

  private static final String EXPECTED =
      "procs, procs(\"glob\"), pairs(procs), inflight, sent, received, events, history(p),"
          + " sends(p), receives(p), keys(\"map\") or a map such as p.txn";

  private final TokenCursor tokens;
  private final ReferenceParser references;

  DomainParser(TokenCursor tokens, ReferenceParser references) {
    this.tokens = tokens;
    this.references = references;
  }

  /**
   * A domain.
   *
   * @param mailOf for {@code sends(s)} and {@code receives(s)}, that state
   */
  record Parsed(Domain domain, Optional<Expr.StateRef> mailOf) {}

  Parsed domain() {
    int parentheses = tokens.open();
    Token first = newName();
    Token second = tokens.accept(",") ? newName() : null;
    tokens.accept(",");
    tokens.close(parentheses);
    tokens.expect("in");
    parentheses = 0;
    while (!references.atMember() && tokens.accept("(")) {
      parentheses++;
    }
    boolean map = references.atMember();
    if (!map && tokens.acceptUnknown()) {
      tokens.close(parentheses);
      tokens.takeForUnknown(first.text());
      if (second != null) {
        tokens.takeForUnknown(second.text());
      }
      return new Parsed(
          new Domain.Processes(first.text(), Glob.ALL, first.span()), Optional.empty());
    }
    if (map && second != null) {
      throw second.error("a map gives only its keys; look each up, as in p.txn[k] for k in p.txn");
    }
    if ((!map && tokens.peek().is("pairs")) != (second != null)) {
      throw tokens.peek().error("two names go with pairs, as in \"for p, q in pairs(procs)\"");
    }
    Parsed domain =
        !map && Lists.any(Mail.NAMES, tokens.peek()::is)
            ? mail(first)
            : new Parsed(
                map ? keysOf(first) : second != null ? pairs(first, second) : builtIn(first),
                Optional.empty());
    tokens.close(parentheses);
    return domain;
  }

  private Parsed mail(Token name) {
    int start = tokens.position();
    Token word = tokens.next();
    tokens.expect("(");
    Expr.StateRef state = references.state(word.text() + "() takes");
    tokens.closeCall();
    if (state.boundName().filter(name::is).isPresent() && !tokens.hasUnknownSince(start)) {
      throw name.error("this name is needed for the state after it; bind another name");
    }
    MessageStage stage = word.is("sends") ? MessageStage.SENT : MessageStage.RECEIVED;
    return new Parsed(
        new Domain.MessageSet(name.text(), stage, tokens.since(start)), Optional.of(state));
  }

  private Domain keysOf(Token name) {
    Expr.MapRef map = ReferenceParser.asMap(references.member(), "expected " + EXPECTED);
    return new Domain.PresentKeys(name.text(), map, map.span());
  }

  private Domain pairs(Token first, Token second) {
    int start = tokens.position();
    if (first.is(second.text())) {
      throw second.error("the two processes of a pair need different names");
    }
    tokens.expect("pairs");
    tokens.expect("(");
    int parentheses = tokens.open();
    if (!tokens.acceptUnknown() && !tokens.accept("procs")) {
      throw tokens.unexpected("procs or procs(\"glob\")");
    }
    Glob glob = glob();
    tokens.close(parentheses);
    tokens.closeCall();
    return new Domain.ProcessPairs(first.text(), second.text(), glob, tokens.since(start));
  }

  private Domain builtIn(Token bound) {
    int start = tokens.position();
    Token word = tokens.peek();
    if (word.kind() != Kind.NAME || !DOMAINS.contains(word.text())) {
      throw tokens.unexpected(EXPECTED);
    }
    references.requireVisible(tokens.next());
    String name = bound.text();
    return switch (word.text()) {
      case "procs" -> new Domain.Processes(name, glob(), tokens.since(start));
      case "events" -> new Domain.EventStates(name, glob(), tokens.since(start));
      case "inflight" -> new Domain.MessageSet(name, MessageStage.IN_FLIGHT, word.span());
      case "sent" -> new Domain.MessageSet(name, MessageStage.SENT, word.span());
      case "received" -> new Domain.MessageSet(name, MessageStage.RECEIVED, word.span());
      case "history" -> {
        tokens.expect("(");
        Expr.StateRef state = references.state("history() takes");
        tokens.closeCall();
        yield new Domain.StateHistory(name, state, tokens.since(start));
      }
      default -> {
        tokens.expect("(");
        String map = tokens.string();
        tokens.closeCall();
        yield new Domain.AllKeys(name, map, tokens.since(start));
      }
    };
  }

  private Token newName() {
    Token name = tokens.expect(Kind.NAME, "a name");
    if (name.is("true") || name.is("false")) {
      throw name.error("a literal can't be used as a name");
    }
    return name;
  }

  private Glob glob() {
    if (!tokens.accept("(")) {
      return Glob.ALL;
    }
    Glob glob = new Glob(tokens.string());
    tokens.closeCall();
    return glob;
  }
}

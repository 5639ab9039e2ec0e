package io.cutcheck.testkit;

import io.cutcheck.query.ClockSkew;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A seeded stream of queries about maps, earlier states, messages of the past and time. All fit
 * every run of {@link RandomRuns#withHistory}. Half have the shapes of real invariants, and half
 * are drawn from the grammar.
 */
public final class RandomHistoryQueries {
  /** The names in reach. An inner one may hide an outer one of the same kind. */
  private record Reach(
      List<String> states,
      List<String> messages,
      List<String> received,
      List<String> txnKeys,
      List<String> logKeys) {
    static final Reach NONE = new Reach(List.of(), List.of(), List.of(), List.of(), List.of());

    Reach plusStates(String... names) {
      return new Reach(with(states, names), messages, received, txnKeys, logKeys);
    }

    Reach plusMessage(String name, boolean isReceived) {
      List<String> arrived = new ArrayList<>(received);
      arrived.removeIf(name::equals);
      return new Reach(
          states,
          with(messages, name),
          isReceived ? with(arrived, name) : arrived,
          txnKeys,
          logKeys);
    }

    Reach plusKey(String name, boolean ofLog) {
      return ofLog
          ? new Reach(states, messages, received, txnKeys, with(logKeys, name))
          : new Reach(states, messages, received, with(txnKeys, name), logKeys);
    }

    int size() {
      return states.size() + messages.size() + txnKeys.size() + logKeys.size();
    }
  }

  /** Brute force takes time exponential in this. */
  private static final int MOST_NAMES = 3;

  private final RandomChoices random;
  private final RandomInvariants invariants;

  public RandomHistoryQueries(long seed) {
    random = new RandomChoices(seed);
    invariants = new RandomInvariants(random);
  }

  /** Any query, with either modality. */
  public String next() {
    return random.of("possibly ", "possibly ", "definitely ") + predicate();
  }

  /** A {@code highest} or a {@code lowest}. */
  public String peak() {
    String fold = random.of("sum", "sum", "min", "max");
    return random.of("highest ", "lowest ")
        + random.make(
            () -> aggregate(fold, Reach.NONE, inner -> number(1, inner)),
            () -> aggregate("count", Reach.NONE, inner -> truth(1, inner)),
            () -> number(3, Reach.NONE));
  }

  public String predicate() {
    return random.make(
        invariants::next,
        invariants::next,
        () ->
            "(%s) %s (%s)"
                .formatted(invariants.next(), random.of("and", "or", "and not"), invariants.next()),
        () -> aggregate(random.of("any", "any", "all"), Reach.NONE, inner -> truth(2, inner)),
        () -> aggregate(random.of("any", "any", "all"), Reach.NONE, inner -> truth(1, inner)),
        () -> truth(3, Reach.NONE));
  }

  /** A predicate in the shape of a real invariant, which brute force can evaluate on long runs. */
  public String invariant() {
    return invariants.next();
  }

  /** A bound in two cases of five. Many runs contradict the smaller ones. */
  public ClockSkew skew() {
    return ClockSkew.parse(random.chance(.6) ? "inf" : random.of("0", "1", "2", "2.5", "4"));
  }

  private String truth(int depth, Reach reach) {
    if (depth <= 0) {
      return simpleTruth(reach);
    }
    int less = depth - 1;
    return random.make(
        () -> simpleTruth(reach),
        () -> "(%s and %s)".formatted(truth(less, reach), truth(less, reach)),
        () ->
            "(%s %s %s)"
                .formatted(
                    truth(less, reach), random.of("or", "and not", "=="), truth(less, reach)),
        () -> "(%s %s %s)".formatted(number(depth, reach), invariants.relation(), number(0, reach)),
        () ->
            "(%s %s %d)"
                .formatted(number(depth, reach), invariants.relation(), random.between(0, 4)),
        () ->
            "(%s %s %s.log)"
                .formatted(number(less, reach), random.of("in", "not in"), state(reach)),
        () ->
            aggregate(
                random.of("any", "any", "all", "not any"), reach, inner -> truth(less, inner)));
  }

  private String simpleTruth(Reach reach) {
    return random.make(
        () -> invariants.local(state(reach)),
        () -> invariants.link(state(reach), state(reach)),
        () -> "(%s %s %s)".formatted(number(0, reach), invariants.relation(), number(0, reach)),
        () -> "(%s %s %s)".formatted(txnKey(reach), random.of("==", "!="), txnKey(reach)),
        () -> "(%s %s %s.txn)".formatted(txnKey(reach), random.of("in", "not in"), state(reach)),
        () -> "(%s.txn[%s] == %s)".formatted(state(reach), txnKey(reach), invariants.phase()),
        () -> {
          if (!reach.logKeys.isEmpty() && random.chance(.5)) {
            return random
                .of("(%s == \"1\")", "(%s in [\"0\", 2])", "(%s != " + txnKey(reach) + ")")
                .formatted(random.from(reach.logKeys));
          }
          return reach.messages.isEmpty()
              ? random.of("ended", "(not ended)")
              : random
                  .of(
                      "(%s != %s)",
                      "(%s == %s)", "(%s.kind == \"pay\")", "lost(%s)", "(src(%s) == dst(%s))")
                  .formatted(random.from(reach.messages), random.from(reach.messages));
        });
  }

  private String number(int depth, Reach reach) {
    if (depth > 0) {
      int less = depth - 1;
      return random.make(
          () -> aggregate(random.of("sum", "min", "max"), reach, inner -> number(less, inner)),
          () -> aggregate("count", reach, inner -> truth(less, inner)),
          () -> "%s.log[%s]".formatted(state(reach), number(less, reach)),
          () ->
              "(%s %s %s)"
                  .formatted(number(less, reach), random.of("+", "-", "*"), number(0, reach)),
          () -> "(%s if %s else 1)".formatted(number(less, reach), truth(less, reach)));
    }
    if (!reach.logKeys.isEmpty() && random.chance(.5)) {
      return random.of("%s", state(reach) + ".log[%s]").formatted(random.from(reach.logKeys));
    }
    if (!reach.messages.isEmpty() && random.chance(.4)) {
      return random
          .of("%s.credits", "%s.credits", "deliveries(%s)")
          .formatted(random.from(reach.messages));
    }
    return random
        .of(
            "%s.x",
            "%s.x", "%s.up", "seq(%s)", "ts(%s)", "len(%s.txn)", "%s.log[1]", "%s.log[\"0\"]")
        .formatted(state(reach));
  }

  private String txnKey(Reach reach) {
    if (!reach.txnKeys.isEmpty() && random.chance(.7)) {
      return random.from(reach.txnKeys);
    }
    return !reach.messages.isEmpty() && random.chance(.7)
        ? random.from(reach.messages) + ".txn"
        : random.make(() -> "\"t" + random.between(0, 3) + "\"", () -> state(reach) + ".current");
  }

  private String state(Reach reach) {
    List<String> choices = new ArrayList<>(reach.states);
    reach.messages.forEach(message -> choices.add("sender(" + message + ")"));
    reach.received.forEach(message -> choices.add("receiver(" + message + ")"));
    String state =
        choices.isEmpty() || random.chance(.1)
            ? "proc(\"n" + random.between(0, 1) + "\")"
            : random.from(choices);
    return random
        .of("%s", "%s", "%s", "%s", "%s", "%s", "prev(%s)", "prev(%s)", "prev(prev(%s))")
        .formatted(state);
  }

  /** One or more clauses. With too many names in reach already, one over a single process. */
  private String aggregate(String fold, Reach outer, Function<Reach, String> body) {
    if (outer.size() >= MOST_NAMES) {
      return "(%s(%s for z in procs(\"n1\")))".formatted(fold, body.apply(outer.plusStates("z")));
    }
    StringBuilder clauses = new StringBuilder();
    Reach reach = outer;
    String suffix = "";
    do {
      reach = clause(reach, suffix, clauses);
      clauses.append(random.chance(.35) ? " if " + truth(random.chance(.2) ? 1 : 0, reach) : "");
      suffix += "2";
    } while (reach.size() < MOST_NAMES && random.chance(.5));
    return (fold.equals("min") ? "(%s((%s%s), default=0))" : "(%s(%s%s))")
        .formatted(fold, body.apply(reach), clauses);
  }

  private Reach clause(Reach reach, String suffix, StringBuilder clauses) {
    String state = random.of("p", "q", "s") + suffix;
    String domain =
        random.of(
            "procs",
            "procs",
            "pairs",
            "events",
            "events(\"n1\")",
            "history",
            "sent",
            "received",
            "inflight",
            "txn",
            "log");
    switch (domain) {
      case "pairs" -> {
        clauses.append(" for p%1$s, q%1$s in pairs(procs)".formatted(suffix));
        return reach.plusStates("p" + suffix, "q" + suffix);
      }
      case "sent", "received", "inflight" -> {
        String name = random.of("m", "n") + suffix;
        clauses.append(" for %s in %s".formatted(name, domain));
        return reach.plusMessage(name, domain.equals("received"));
      }
      case "txn", "log" -> {
        String name = (domain.equals("log") ? random.of("i", "j") : random.of("k", "l")) + suffix;
        String keys = random.chance(.3) ? "keys(\"" + domain + "\")" : state(reach) + "." + domain;
        clauses.append(" for %s in %s".formatted(name, keys));
        return reach.plusKey(name, domain.equals("log"));
      }
      default -> {
        String states = domain.equals("history") ? "history(" + state(reach) + ")" : domain;
        clauses.append(" for %s in %s".formatted(state, states));
        return reach.plusStates(state);
      }
    }
  }

  private static List<String> with(List<String> names, String... more) {
    List<String> all = new ArrayList<>(names);
    all.addAll(List.of(more));
    return all;
  }
}

package io.cutcheck.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Well-typed random expressions over the whole grammar. Each is safe to embed as an operand. The
 * lists name the processes and messages in reach; an inner name may hide an outer one.
 */
final class RandomExpressions {
  private final RandomChoices random;
  private final List<String> processes;
  private final List<String> messages;

  RandomExpressions(RandomChoices random) {
    this(random, List.of(), List.of());
  }

  private RandomExpressions(RandomChoices random, List<String> processes, List<String> messages) {
    this.random = random;
    this.processes = processes;
    this.messages = messages;
  }

  String truth(int depth) {
    if (depth <= 0) {
      return aboutMessage() ? messageTest(random.from(messages)) : local(process());
    }
    int less = depth - 1;
    return random.make(
        () -> truth(0),
        () -> "(%s %s %s)".formatted(truth(less), random.of("and", "and", "or"), truth(less)),
        () -> "(%s or %s and %s)".formatted(truth(less), truth(0), truth(0)),
        () -> "(not %s)".formatted(truth(less)),
        () -> "(%s %s %d)".formatted(number(depth), relation(), random.between(-2, 9)),
        () -> "(%s %s %s)".formatted(number(less), relation(), number(less)),
        () -> aggregate(random.of("all", "any"), inner -> inner.truth(less), less),
        () -> aggregate(random.of("all", "any"), inner -> inner.truth(less), less),
        () ->
            random.make(
                () -> "(%s %s %s)".formatted(truth(less), random.of("==", "!="), truth(less)),
                () -> "(%s %s %s)".formatted(text(less), random.of("==", "!="), text(less)),
                () -> "(%s if %s else %s)".formatted(truth(less), truth(less), truth(0)),
                () -> "(%s %s [%d, %d])".formatted(number(less), membership(), small(), small()),
                () -> among(text(less)),
                () -> random.of("true", "false")));
  }

  String number(int depth) {
    if (depth <= 0) {
      return aboutMessage()
          ? random.from(messages) + ".credits"
          : process() + random.of(".x", ".x", ".up", ".up", ".term", ".balance", "[\"x\"]");
    }
    int less = depth - 1;
    return random.make(
        () -> number(0),
        () -> aggregate(random.of("sum", "sum", "min", "max"), inner -> inner.number(less), less),
        () -> aggregate(random.of("sum", "sum", "min", "max"), inner -> inner.number(0), less),
        () -> aggregate("count", inner -> inner.truth(less), less),
        () ->
            "(%s %s %s)".formatted(number(less), random.of("+", "-", "+", "-", "*"), number(less)),
        () ->
            random.make(
                () -> "(%d * %s + %d)".formatted(small(), number(less), small()),
                () ->
                    "(%s %s %d)"
                        .formatted(number(less), random.of("//", "%"), random.between(1, 3)),
                () -> "%s(%s)".formatted(random.of("abs", "-"), number(less)),
                () -> "%s(%s, %s)".formatted(random.of("min", "max"), number(less), number(less)),
                () ->
                    "%s(%s, %s, %d)"
                        .formatted(random.of("min", "max"), number(less), number(0), small()),
                () -> "(%s if %s else %d)".formatted(number(less), truth(less), small())));
  }

  /** A process's name may only be compared with literals that name a process. */
  private String among(String text) {
    boolean name = text.contains("name(") || text.contains("src(") || text.contains("dst(");
    String list = name ? "[\"n1\"]" : "[\"idle\", \"n1\", \"pay\"]";
    return "(%s %s %s)".formatted(text, membership(), list);
  }

  private String text(int depth) {
    if (depth > 0 && random.chance(.3)) {
      return "(%s if %s else %s)".formatted(text(0), truth(depth - 1), text(0));
    }
    return aboutMessage()
        ? random.of("src(%s)", "dst(%s)", "%s.kind").formatted(random.from(messages))
        : random.of("name(%s)", "%s.mode", "%s.mode", "%s.role").formatted(process());
  }

  private String aggregate(String fold, Function<RandomExpressions, String> body, int depth) {
    String domain;
    RandomExpressions inner;
    if (random.chance(.3)) {
      String name = random.of("m", "k");
      domain = name + " in inflight";
      inner = new RandomExpressions(random, processes, with(messages, name));
    } else if (random.chance(.25)) {
      domain = "p, q in pairs(" + group() + ")";
      inner = new RandomExpressions(random, with(processes, "p", "q"), messages);
    } else {
      String name = random.of("p", "q", "r");
      domain = name + " in " + group();
      inner = new RandomExpressions(random, with(processes, name), messages);
    }
    String filter = random.chance(.4) ? " if " + inner.truth(Math.min(depth, 1)) : "";
    return "%s(%s for %s%s)".formatted(fold, body.apply(inner), domain, filter);
  }

  /** A test of one process. */
  String local(String process) {
    String form =
        random.make(
            () -> random.of("@.a", "@.b", "(not @.a)", "@.lease"),
            () -> random.of("@.a", "@.b", "@.b", "(not @.lease)"),
            () -> "(@.x " + relation() + " " + small() + ")",
            () -> "(@.up >= " + random.between(1, 2) + ")",
            () ->
                random.of(
                    "(@.a or @.x % 2 == 1)",
                    "(@.b and @.x * @.up < 4)",
                    "(@.mode == \"idle\")",
                    "(@.mode not in [\"down\", \"\"])",
                    "(@.role == \"replica\")",
                    "(@.a == @.b)",
                    "(@.balance < 9)"));
    return form.replace("@", process);
  }

  /** A test of one message. */
  String messageTest(String message) {
    if (!processes.isEmpty() && random.chance(.4)) {
      return "(%s(%s) == name(%s))"
          .formatted(random.of("src", "dst"), message, random.from(processes));
    }
    String form =
        random.of(
            "true",
            "@.urgent",
            "lost(@)",
            "(not lost(@))",
            "(@.kind == \"pay\")",
            "(@[\"kind\"] in [\"ping\", \"lease\"])",
            "(@.credits > " + small() + ")",
            "(dst(@) == \"n0\")",
            "(src(@) != dst(@))",
            "(src(@) == \"n1\" and dst(@) == \"n0\")");
    return form.replace("@", message);
  }

  String named() {
    return "proc(\"n" + random.between(0, 1) + "\")";
  }

  String group() {
    return random.of(
        "procs", "procs", "procs", "procs", "procs(\"n?\")", "procs(\"*\")", "procs(\"*1\")");
  }

  String relation() {
    return random.of("<", "<=", ">", ">=", ">", ">=", "==", "!=");
  }

  int small() {
    return random.between(-1, 4);
  }

  private String membership() {
    return random.of("in", "not in");
  }

  private boolean aboutMessage() {
    return !messages.isEmpty() && random.chance(processes.isEmpty() ? .85 : .55);
  }

  private String process() {
    return processes.isEmpty() || random.chance(.12) ? named() : random.from(processes);
  }

  private static List<String> with(List<String> names, String... more) {
    List<String> all = new ArrayList<>(names);
    all.addAll(List.of(more));
    return all;
  }
}

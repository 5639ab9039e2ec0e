package io.cutcheck.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Well-typed random expressions over the whole grammar. Each is safe to embed as an operand. The
 * lists name the processes and messages in reach; an inner name may hide an outer one.
 */
final class Expressions {
  private final Dice dice;
  private final List<String> processes;
  private final List<String> messages;

  Expressions(Dice dice) {
    this(dice, List.of(), List.of());
  }

  private Expressions(Dice dice, List<String> processes, List<String> messages) {
    this.dice = dice;
    this.processes = processes;
    this.messages = messages;
  }

  String truth(int depth) {
    if (depth <= 0) {
      return aboutMessage() ? messageTest(dice.from(messages)) : local(process());
    }
    int less = depth - 1;
    return dice.make(
        () -> truth(0),
        () -> "(%s %s %s)".formatted(truth(less), dice.of("and", "and", "or"), truth(less)),
        () -> "(%s or %s and %s)".formatted(truth(less), truth(0), truth(0)),
        () -> "(not %s)".formatted(truth(less)),
        () -> "(%s %s %d)".formatted(number(depth), relation(), dice.between(-2, 9)),
        () -> "(%s %s %s)".formatted(number(less), relation(), number(less)),
        () -> aggregate(dice.of("all", "any"), inner -> inner.truth(less), less),
        () -> aggregate(dice.of("all", "any"), inner -> inner.truth(less), less),
        () ->
            dice.make(
                () -> "(%s %s %s)".formatted(truth(less), dice.of("==", "!="), truth(less)),
                () -> "(%s %s %s)".formatted(text(less), dice.of("==", "!="), text(less)),
                () -> "(%s if %s else %s)".formatted(truth(less), truth(less), truth(0)),
                () -> "(%s %s [%d, %d])".formatted(number(less), membership(), small(), small()),
                () -> among(text(less)),
                () -> dice.of("true", "false")));
  }

  String number(int depth) {
    if (depth <= 0) {
      return aboutMessage()
          ? dice.from(messages) + ".credits"
          : process() + dice.of(".x", ".x", ".up", ".up", ".term", ".balance", "[\"x\"]");
    }
    int less = depth - 1;
    return dice.make(
        () -> number(0),
        () -> aggregate(dice.of("sum", "sum", "min", "max"), inner -> inner.number(less), less),
        () -> aggregate(dice.of("sum", "sum", "min", "max"), inner -> inner.number(0), less),
        () -> aggregate("count", inner -> inner.truth(less), less),
        () -> "(%s %s %s)".formatted(number(less), dice.of("+", "-", "+", "-", "*"), number(less)),
        () ->
            dice.make(
                () -> "(%d * %s + %d)".formatted(small(), number(less), small()),
                () -> "(%s %s %d)".formatted(number(less), dice.of("//", "%"), dice.between(1, 3)),
                () -> "%s(%s)".formatted(dice.of("abs", "-"), number(less)),
                () -> "%s(%s, %s)".formatted(dice.of("min", "max"), number(less), number(less)),
                () ->
                    "%s(%s, %s, %d)"
                        .formatted(dice.of("min", "max"), number(less), number(0), small()),
                () -> "(%s if %s else %d)".formatted(number(less), truth(less), small())));
  }

  /** A process's name may only be compared with literals that name a process. */
  private String among(String text) {
    boolean name = text.contains("name(") || text.contains("src(") || text.contains("dst(");
    String list = name ? "[\"n1\"]" : "[\"idle\", \"n1\", \"pay\"]";
    return "(%s %s %s)".formatted(text, membership(), list);
  }

  private String text(int depth) {
    if (depth > 0 && dice.chance(.3)) {
      return "(%s if %s else %s)".formatted(text(0), truth(depth - 1), text(0));
    }
    return aboutMessage()
        ? dice.of("src(%s)", "dst(%s)", "%s.kind").formatted(dice.from(messages))
        : dice.of("name(%s)", "%s.mode", "%s.mode", "%s.role").formatted(process());
  }

  private String aggregate(String fold, Function<Expressions, String> body, int depth) {
    String domain;
    Expressions inner;
    if (dice.chance(.3)) {
      String name = dice.of("m", "k");
      domain = name + " in inflight";
      inner = new Expressions(dice, processes, with(messages, name));
    } else if (dice.chance(.25)) {
      domain = "p, q in pairs(" + group() + ")";
      inner = new Expressions(dice, with(processes, "p", "q"), messages);
    } else {
      String name = dice.of("p", "q", "r");
      domain = name + " in " + group();
      inner = new Expressions(dice, with(processes, name), messages);
    }
    String filter = dice.chance(.4) ? " if " + inner.truth(Math.min(depth, 1)) : "";
    return "%s(%s for %s%s)".formatted(fold, body.apply(inner), domain, filter);
  }

  /** A test of one process. */
  String local(String process) {
    String form =
        dice.make(
            () -> dice.of("@.a", "@.b", "(not @.a)", "@.lease"),
            () -> dice.of("@.a", "@.b", "@.b", "(not @.lease)"),
            () -> "(@.x " + relation() + " " + small() + ")",
            () -> "(@.up >= " + dice.between(1, 2) + ")",
            () ->
                dice.of(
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
    if (!processes.isEmpty() && dice.chance(.4)) {
      return "(%s(%s) == name(%s))".formatted(dice.of("src", "dst"), message, dice.from(processes));
    }
    String form =
        dice.of(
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
    return "proc(\"n" + dice.between(0, 1) + "\")";
  }

  String group() {
    return dice.of(
        "procs", "procs", "procs", "procs", "procs(\"n?\")", "procs(\"*\")", "procs(\"*1\")");
  }

  String relation() {
    return dice.of("<", "<=", ">", ">=", ">", ">=", "==", "!=");
  }

  int small() {
    return dice.between(-1, 4);
  }

  private String membership() {
    return dice.of("in", "not in");
  }

  private boolean aboutMessage() {
    return !messages.isEmpty() && dice.chance(processes.isEmpty() ? .85 : .55);
  }

  private String process() {
    return processes.isEmpty() || dice.chance(.12) ? named() : dice.from(processes);
  }

  private static List<String> with(List<String> names, String... more) {
    List<String> all = new ArrayList<>(names);
    all.addAll(List.of(more));
    return all;
  }
}

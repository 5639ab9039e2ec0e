package io.cutcheck.testkit;

import java.util.ArrayList;
import java.util.List;

/** One key of the {@link RandomServices}. */
final class RandomService {
  private final RandomChoices random;
  private final double lies;
  private final int values;
  private final List<Integer> queue = new ArrayList<>();
  private int number;
  private int former;
  private String text = "";
  private String holder = "";
  private int left = 1;
  private int right;

  RandomService(RandomChoices random, double lies, int values) {
    this.random = random;
    this.lies = lies;
    this.values = values;
  }

  /** The variables that describe a call and its result. */
  String call(String who) {
    return String.join(",", onNumber(), onText(), onQueue(), onLock(who), onPair());
  }

  private <T> T report(T truth, List<T> others) {
    return random.chance(lies) ? random.from(others) : truth;
  }

  private String onNumber() {
    int seen = report(number, List.of(0, former, former, 1));
    String kind = random.of("write", "swap", "swap", "read");
    int old = random.from(List.of(seen, number, number, former, 1));
    int value = random.between(0, values);
    if (kind.equals("read") || kind.equals("swap") && old != seen) {
      value = kind.equals("read") ? seen : old;
      kind = kind.equals("read") ? kind : "differs";
    } else {
      former = number;
      number = value;
    }
    return "'f':'%s','old':%d,'value':%d".formatted(kind, old, value);
  }

  private String onText() {
    String kind =
        random.of("append", "append", "append", "write", "read", "read", "read", "differs");
    String argument = random.of("a", "a", "b", "ab", "");
    if (kind.equals("read")) {
      argument = report(text, List.of("", "a", text.replaceAll(".$", ""), "b" + text));
    } else if (kind.equals("differs")) {
      argument = report(argument.equals(text) ? text + "b" : argument, List.of(text));
    } else {
      text = kind.equals("write") ? argument : text + argument;
    }
    return "'text_f':'%s','text':'%s'".formatted(kind, argument);
  }

  private String onQueue() {
    if (random.chance(queue.size() < 2 ? .7 : .3)) {
      queue.add(random.between(1, values + 1));
      return "'queue_f':'enqueue','item':" + queue.getLast();
    }
    int front = queue.isEmpty() ? 0 : queue.removeFirst();
    return "'queue_f':'dequeue','item':"
        + report(front, List.of(0, 1, queue.isEmpty() ? 2 : queue.getLast()));
  }

  private String onLock(String who) {
    String seen = report(holder, List.of("", who));
    holder = seen.isEmpty() ? who : seen.equals(who) ? "" : seen;
    return "'lock_f':'%s'"
        .formatted(seen.isEmpty() ? "acquire" : seen.equals(who) ? "release" : "refused");
  }

  private String onPair() {
    String kind = random.of("add", "flip", "look", "look");
    int amount = random.between(1, 2);
    int gap = left - right;
    switch (kind) {
      case "add" -> left += amount;
      case "flip" -> {
        left = right;
        right += gap;
      }
      default -> amount = report(gap, List.of(gap + 1, gap + 2, -gap));
    }
    return "'pair_f':'%s','amount':%d".formatted(kind, amount);
  }
}

package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Valid runs. Each has its own share of oddly spelled lines, from none to most. */
final class RandomLogs {
  private static final List<String> TEXTS =
      List.of(
          "",
          "a",
          "a\0",
          "seven77",
          "eight888",
          "pay",
          "é",
          "€/\"\\\n",
          "😀",
          "\ud800",
          "x\udc00\ud800",
          "a name much longer than twenty-four bytes",
          "a name much longer than twenty-four bytez");
  private static final List<String> INTEGERS =
      List.of(
          "0",
          "-0",
          "1",
          "-1",
          "2147483647",
          "-2147483648",
          "2147483648",
          "12345678",
          "1234567890123456",
          "999999999999999999",
          "9223372036854775807",
          "-9223372036854775808");
  private static final List<String> NUMBERS =
      List.of(
          "0",
          "-3",
          "0.5",
          "1e3",
          "-1.25E-7",
          "1e+999",
          "1799020800.123456789",
          "-0.0000000000000000001",
          "-9223372036854775808.5",
          "1799020800123456789",
          "17990208001234567890123");
  private static final List<String> METAS =
      List.of("null", "[]", "{}", "1.5", "\"x\"", "{\"a\":1,\"a\":[true,{\"init\":null},[[]]]}");

  private final Random random;
  private final double oddness;
  private final List<String> processes;
  private final Map<String, List<String>> inboxes = new TreeMap<>();
  private final Map<String, List<String>> delivered = new TreeMap<>();
  private final Set<String> patched = new HashSet<>();
  private int messages;

  private RandomLogs(Random random) {
    this.random = random;
    this.oddness = pick(List.of(0.0, 0.002, 0.03, 0.4));
    this.processes =
        List.of("A", "n1", "n10", "replica-7@eu.west:1").subList(0, 1 + random.nextInt(4));
  }

  /** The logs by process. */
  static Map<String, byte[]> of(Random random, int events) {
    return new RandomLogs(random).write(events);
  }

  private Map<String, byte[]> write(int events) {
    var lines = new TreeMap<String, List<String>>();
    for (String process : processes) {
      lines.put(process, new ArrayList<>());
      inboxes.put(process, new ArrayList<>());
      delivered.put(process, new ArrayList<>());
    }
    for (int i = 0; i < events; i++) {
      String process = pick(processes);
      lines.get(process).add(event(process, lines.get(process).size() + 1));
    }
    boolean sealed = random.nextBoolean();
    var logs = new TreeMap<String, byte[]>();
    lines.forEach(
        (process, log) -> {
          if (sealed) {
            log.add(object(List.of(member("end", "" + log.size()))));
          }
          if (random.nextBoolean()) {
            log.addFirst(object(List.of(member("init", variables()))));
          }
          var text = new StringBuilder();
          log.forEach(
              line ->
                  text.append(odd() ? space() + "\n" : "")
                      .append(space())
                      .append(line)
                      .append(space())
                      .append('\n'));
          text.setLength(Math.max(0, text.length() - random.nextInt(2)));
          logs.put(process, text.toString().getBytes(UTF_8));
        });
    return logs;
  }

  private String event(String process, int number) {
    var members = new ArrayList<String>();
    maybe(members, 0.9, "seq", () -> "" + number);
    maybe(members, 0.5, "ts", () -> odd() ? pick(NUMBERS) : "179902080" + random.nextInt(9999));
    List<String> seen = delivered.get(process);
    maybe(
        members, seen.isEmpty() ? 0 : 0.1, "recv_again", () -> array(2, () -> string(pick(seen))));
    List<String> inbox = inboxes.get(process);
    maybe(
        members,
        0.5,
        "recv",
        () ->
            array(
                Math.min(3, inbox.size()),
                () -> {
                  seen.add(inbox.remove(random.nextInt(inbox.size())));
                  return string(seen.getLast());
                }));
    maybe(members, 0.4, "send", () -> array(3, this::message));
    maybe(members, 0.5, "set", this::variables);
    maybe(members, 0.1, "label", () -> string(pick(TEXTS)));
    maybe(members, 0.1, "meta", () -> pick(METAS));
    return object(members);
  }

  private String message() {
    String id = (odd() ? pick(TEXTS) : "m".repeat(random.nextInt(20))) + "-" + messages++;
    String to = pick(processes);
    inboxes.get(to).add(id);
    var members = new ArrayList<>(List.of(member("id", string(id)), member("to", string(to))));
    maybe(members, 0.7, "data", () -> object(values()));
    return object(members);
  }

  private String variables() {
    List<String> members = values();
    maybe(members, 0.4, "terms", () -> patch("terms", INTEGERS, () -> "" + random.nextInt(3)));
    maybe(members, 0.2, "states", () -> patch("states", TEXTS, () -> string(pick(TEXTS))));
    maybe(members, 0.1, "locked", () -> patch("locked", TEXTS, () -> "" + random.nextBoolean()));
    return object(members);
  }

  private String patch(String name, List<String> keys, Supplier<String> value) {
    if (!patched.add(name) && random.nextInt(8) == 0) {
      return "null";
    }
    var members = new ArrayList<String>();
    for (String key : keys) {
      maybe(members, 0.15, key, () -> random.nextInt(4) == 0 ? "null" : value.get());
    }
    return object(members);
  }

  private List<String> values() {
    var members = new ArrayList<String>();
    maybe(
        members,
        0.6,
        "x",
        () ->
            random.nextBoolean() ? pick(INTEGERS) : "" + (random.nextLong() >> random.nextInt(64)));
    maybe(members, 0.4, "y", () -> "" + random.nextBoolean());
    maybe(members, 0.4, "z", () -> string(pick(TEXTS)));
    maybe(members, 0.2, pick(TEXTS), () -> "" + random.nextInt(20));
    return members;
  }

  private void maybe(List<String> members, double chance, String key, Supplier<String> value) {
    if (random.nextDouble() < chance) {
      members.add(member(key, value.get()));
    }
  }

  private String member(String key, String value) {
    return space() + string(key) + space() + ":" + space() + value + space();
  }

  private String object(List<String> members) {
    var ordered = new ArrayList<>(members);
    if (odd()) {
      Collections.shuffle(ordered, random);
    }
    return "{" + String.join(",", ordered) + space() + "}";
  }

  private String array(int most, Supplier<String> element) {
    var elements = new ArrayList<String>();
    for (int count = random.nextInt(most + 1); count > 0; count--) {
      elements.add(space() + element.get());
    }
    return "[" + String.join(",", elements) + space() + "]";
  }

  private String string(String text) {
    var json = new StringBuilder("\"");
    text.codePoints()
        .forEach(
            point -> {
              int simple = "\"\\\n/".indexOf(point);
              if (simple >= 0 && !odd()) {
                json.append('\\').append("\"\\n/".charAt(simple));
              } else if (simple >= 0
                  || point < ' '
                  || Character.getType(point) == Character.SURROGATE
                  || odd()) {
                for (char unit : Character.toChars(point)) {
                  json.append((odd() ? "\\u%04X" : "\\u%04x").formatted((int) unit));
                }
              } else {
                json.appendCodePoint(point);
              }
            });
    return json + "\"";
  }

  private String space() {
    return odd() ? pick(List.of(" ", " ", "\t", "\r", " ".repeat(30))) : "";
  }

  private boolean odd() {
    return random.nextDouble() < oddness;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

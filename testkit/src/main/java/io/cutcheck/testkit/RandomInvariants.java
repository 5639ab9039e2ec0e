package io.cutcheck.testkit;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Random conditions in the shapes that real invariants have: atomicity by key, "never goes back",
 * "eventually answered", deadlines, and joins of messages or events.
 */
final class RandomInvariants {
  private static final Pattern HOLE = Pattern.compile("<(\\w+)(?::([^:>]+))?(?::([^>]+))?>");

  /** Each hole, such as {@code <local:p>}, is filled afresh by {@link #fill}. */
  private static final List<String> SHAPES =
      """
      <some>(<local:p> for p in procs)
      any(<local:p> and <local:q> and <link:p:q> for p, q in pairs(procs))
      any(p.txn[k] == <phase> and q.txn[k] <equal> <phase> for p, q in pairs(procs) for k in p.txn)
      any(p.log[i] != q.log[i] for p, q in pairs(procs) if p.role == q.role for i in p.log if i in q.log and i <= q.x)
      any(prev(p).txn[k] != <phase> and p.txn[k] != prev(p).txn[k] for p in procs for k in prev(p).txn)
      any(p.txn[k] == <phase> and k not in q.txn for p in procs for q in procs for k in keys("txn"))
      <some>(count(p.txn[k] == <phase> for p in procs) <relation> <small> for k in keys("txn"))
      count(any(k in p.txn for p in procs) for k in keys("txn")) <relation> <small>
      <total>(p.log[i] + i for p in procs for i in p.log) <relation> <small>
      sum(p.log[i] for p in procs for i in p.log if not any(q != p and i in q.log for q in procs)) <relation> <small>
      any(<local:p> and <not>any(<local:s> for s in history(p)) for p in procs)
      any(p.x < max(s.x for s in history(prev(p))) - <small> for p in procs)
      any(<link:s:p> and <local:s> for p in procs for s in history(p))
      any(s.txn[k] == <phase> and ts(p) - ts(s) > <small> for p in procs for k in p.txn if p.txn[k] == <phase> for s in history(p))
      any(<local:p> and <link:e:p> for p in procs for e in <events> if <local:e>)
      <some>(<local:e> and <local:f> and <link:e:f> for e in <events> for f in <events>)
      <ended>any(not any(<link:e:f> and <local:f> for f in <events>) for e in <events> if <local:e>)
      count(<local:e> for e in <events>) <relation> <small>
      sum(m.credits for m in <messages>) <relation> sum(m.credits for m in <messages> if m.txn != <key>)
      any(m != n and m.txn == n.txn and m.kind <equal> n.kind for m in <messages> for n in <messages>)
      <ended>any(not any(n.txn == m.txn and n.kind != m.kind for n in <messages>) for m in <messages>)
      any(count(n.txn == m.txn for n in <messages>) <relation> <small> for m in <messages> if m.kind == "pay")
      any(<link:receiver(m):sender(n)> and m.txn == n.txn for m in received for n in <messages>)
      any(p.txn[m.txn] == <phase> and name(p) <equal> dst(m) for m in <messages> for p in procs)
      <ended>any(count(p.txn[m.txn] == <phase> for p in procs) <relation> <small> for m in <messages>)
      any(<local:sender(m)> and deliveries(m) <relation> 1 for m in <messages>)
      max(ts(p) for p in procs) - max(ts(e) for e in events if <local:e>) > <small>
      any(p.txn[k] == <phase> and p.log[i] <relation> p.x + i for p in procs for k in p.txn for i in prev(p).log)
      count(any(s.up - p.x <relation> <small> and s.a and p.b for s in history(p)) for p in procs) > 1
      <not>ended and <some>(<local:p> for p in procs)
      seq(proc("n0")) >= 1 + <small> and seq(proc("n1")) <relation> <small>
      any(seq(p) >= seq(q) + 2 + <small> for p, q in pairs(procs))
      count(true for m in inflight) > <small> + count(true for m in received)
      """
          .lines()
          .toList();

  private final RandomChoices random;

  RandomInvariants(RandomChoices random) {
    this.random = random;
  }

  String next() {
    return filled(random.from(SHAPES));
  }

  /** A test of one state. */
  String local(String state) {
    String shape =
        random.of(
            "@.a",
            "not @.b",
            "@.x <relation> prev(@).x",
            "@.txn[<key>] == <phase>",
            "@.txn[@.current] != <phase>",
            "label(@) == \"crash\"",
            "@.log[@.x] <relation> 1",
            "<key> in @.txn",
            "len(@.log) > 1",
            "seq(@) <relation> <small>",
            "ts(@) > 2 * <small>");
    return "(" + filled(shape).replace("@", state) + ")";
  }

  /** A relation between two states. */
  String link(String one, String other) {
    String shape =
        random.of(
            "%1$s.x == %2$s.x",
            "before(%1$s, %2$s)",
            "before(%2$s, %1$s)",
            "%1$s <equal> %2$s",
            "name(%1$s) != name(%2$s)",
            "not before(%1$s, %2$s) and not before(%2$s, %1$s)",
            "%1$s.txn[%2$s.current] == <phase>",
            "ts(%1$s) - ts(%2$s) <relation> <small>");
    return "(" + filled(shape).formatted(one, other) + ")";
  }

  String relation() {
    return random.of("<", "<=", ">", ">=", "==", "!=");
  }

  String phase() {
    return random.of("\"open\"", "\"done\"", "\"undone\"");
  }

  private String filled(String shape) {
    return HOLE.matcher(shape)
        .replaceAll(hole -> fill(hole.group(1), hole.group(2), hole.group(3)));
  }

  private String fill(String kind, String one, String other) {
    return switch (kind) {
      case "local" -> local(one);
      case "link" -> link(one, other);
      case "relation" -> relation();
      case "phase" -> phase();
      case "equal" -> random.of("==", "!=");
      case "small" -> "" + random.between(0, 3);
      case "key" -> "\"t" + random.between(0, 3) + "\"";
      case "some" -> random.of("any", "any", "any", "all");
      case "total" -> random.of("sum", "max", "min");
      case "not" -> random.of("", "not ");
      case "ended" -> random.of("", "ended and ");
      case "events" -> random.of("events", "events", "events(\"n1\")");
      case "messages" -> random.of("sent", "received", "inflight");
      default -> throw new IllegalArgumentException("no such hole: " + kind);
    };
  }
}

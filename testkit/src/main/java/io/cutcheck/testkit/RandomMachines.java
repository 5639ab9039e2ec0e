package io.cutcheck.testkit;

import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;

/**
 * Seeded suites with derived variables, statistics, {@code sends} and {@code receives}, which fit
 * {@link RandomRuns#withHistory}.
 */
public final class RandomMachines {
  private final RandomChoices random;

  public RandomMachines(long seed) {
    random = new RandomChoices(seed);
  }

  public Suite suite(int questions) {
    var toml = new StringBuilder(preamble());
    for (int at = 0; at < questions; at++) {
      toml.append("[q%d]\nquery = '%s'\n".formatted(at, query()));
    }
    try {
      return Suite.parse(toml.toString().replace('`', '"'));
    } catch (SuiteError e) {
      throw new AssertionError(toml.toString(), e);
    }
  }

  private String preamble() {
    return """
    unset = { txn = { t0 = "" }, log = { 0 = 0 }, ghost = "", phantom = { 0 = 0 } }
    [derive.flag]
    init = %s
    step = '%s'
    [derive.total]
    init = %d
    step = '%s'
    [derive.word]
    init = "start"
    step = '%s if %s else prev(e).word'
    [derive.owed]
    init = { t0 = 0 }
    put = '%s'
    remove = '%s'
    [derive.slots]
    init = { 0 = "" }
    put = '%s'
    remove = '%s'
    [derive.late]
    init = 0
    step = '%s'
    """
        .formatted(
            random.of("true", "false"),
            random
                .of("prev(e).flag != (%s)", "prev(e).total > 2 or %s", "%s")
                .formatted(localTruth()),
            random.between(-1, 2),
            random
                .of(
                    "prev(e).total + %s",
                    "0 if e.flag else prev(e).total - %s",
                    "max(prev(e).total, %s)",
                    "min(3, abs(%s))")
                .formatted(localNumber()),
            random.of(
                "label(e)",
                "name(e)",
                "e.mode",
                "`new`",
                "e.ghost",
                "e.txn[`t1`]",
                "label(prev(e))"),
            localTruth(),
            random
                .of(
                    "(m.txn, prev(e).owed[m.txn] + m.credits) for m in %s",
                    "(m.credits, e.total) for m in %s",
                    "(dst(m), m.credits) for m in %s",
                    "(k, seq(e)) for k in e.txn")
                .formatted(mail()),
            random.of(
                "m.txn for m in " + mail(),
                "k for k in prev(e).owed if " + localTruth(),
                "k for k in prev(e).owed if prev(e).owed[k] > e.x"),
            random
                .of(
                    "(m.credits %% 3, m.kind) for m in %s",
                    "(e.owed[k], k) for k in e.owed",
                    "(i, e.word) for i in e.log",
                    "(m.credits // 2, src(m)) for m in %s")
                .formatted(mail()),
            random.of(
                "i for i in prev(e).slots if i < e.x",
                "m.credits for m in " + mail(),
                "i for i in e.phantom"),
            random.of(
                "len(e.owed) - len(prev(e).slots)",
                "count(k in prev(e).owed for k in e.owed)",
                "e.owed[e.x] + (1 if e.current in e.slots else 0)",
                "count(e.slots[i] == `pay` or i in [`1`, `2`] for i in e.slots)",
                "count(k == i for k in e.owed for i in prev(e).slots)"));
  }

  private String mail() {
    return random.of("sends(e)", "receives(e)")
        + random.of(
            "", "", " if m.kind == `pay`", " if m.credits >= e.x", " if e.a and src(m) != dst(m)");
  }

  private String localNumber() {
    return random
        .of(
            "e.x",
            "(e.x * prev(e).x)",
            "seq(prev(e))",
            "-ts(e) // 2",
            "len(e.txn)",
            "e.log[e.x]",
            "prev(e).log[`1`]",
            "count(true for m in %s)",
            "sum(m.credits for m in %s)",
            "distinct((m.txn, m.kind) for m in %s)",
            "min((m.credits for m in %s), default=e.x)",
            "max(m.credits for m in %s)",
            "percentile(50, (m.credits for m in %s))",
            "count(m != n for m in %s for n in sends(e))",
            "sum(i for i in prev(e).log)")
        .formatted(mail());
  }

  private String localTruth() {
    return random.of(
        "e.a",
        "not e.b and prev(e).a",
        "label(e) == `crash`",
        "stamped(e)",
        "e.x not in [1, 2]",
        "`t0` not in e.txn",
        localNumber() + relation() + random.between(0, 3),
        "any(m.urgent for m in %s)".formatted(mail()),
        "all(m.credits > 1 for m in %s)".formatted(mail()));
  }

  private String relation() {
    return random.of(" == ", " != ", " < ", " <= ", " > ", " >= ");
  }

  private String query() {
    return random.make(
        () -> "finally " + number(),
        () ->
            "finally sum(seq(e) * (%s) for e in events)"
                .formatted(
                    random.of(
                        "e.total + e.late",
                        "(1 if e.flag else 2) + (3 if e.word == `start` else 0)",
                        "sum(e.owed[k] + 9 for k in e.owed)",
                        "sum(i + (9 if e.slots[i] == `pay` else 20) for i in e.slots)")),
        () -> random.of("highest ", "lowest ") + number(),
        () -> "possibly " + condition(),
        () -> "definitely " + condition(),
        () -> "for e in events for m in receives(e): definitely m.credits" + relation() + number());
  }

  private String condition() {
    return random.make(
        () -> number() + relation() + random.between(-1, 3),
        () -> random.between(0, 3) + relation() + number(),
        () -> number() + relation() + number(),
        () -> "ended and " + number() + relation() + random.between(0, 3),
        () ->
            "any(%s%s%s for p in procs)"
                .formatted(
                    random.of(
                        "distinct(s.mode for s in history(p))",
                        "percentile(60, (s.x for s in history(p)))",
                        "distinct(k for k in p.owed)",
                        "percentile(50, (p.x for p in history(p)))"),
                    relation(),
                    random.of("p.x", "2")));
  }

  private String number() {
    String states = random.of("procs", "procs", "events", "events(`n1`)");
    String messages = random.of("sent", "received", "inflight");
    String mail = random.of("sends", "receives");
    String integers =
        random.of(
            "m.credits for m in " + messages,
            "s.total for s in " + states + " if s.a",
            "s.x for p in procs for s in history(p)",
            "m.credits for p in procs for m in " + mail + "(p)",
            "p.x - q.x for p, q in pairs(procs)",
            "p.log[i] for p in procs for i in p.log",
            "ts(receiver(r)) - ts(sender(m)) for m in sent for r in received if r.txn == m.txn and"
                + " not lost(m)",
            "deliveries(m) for m in sent for e in events if before(sender(m), e)");
    return random.make(
        () -> "percentile(%s, (%s))".formatted(random.of("1", "34", "50", "75", "100"), integers),
        () -> random.of("distinct(%s)", "distinct(%s)", "sum(%s)", "max(%s)").formatted(integers),
        () ->
            "distinct(%s)"
                .formatted(
                    random.of(
                        "m.txn for m in " + messages,
                        "(s.x - 1) % 3 * 2 for s in " + states,
                        "(m.kind, m.credits // 2 + 1) for m in " + messages,
                        "(src(m), m.kind) for m in " + messages,
                        "label(s) for s in " + states,
                        "s.word for s in " + states,
                        "(s.ghost, name(s)) for s in " + states,
                        "s.ghost for s in events",
                        "k for p in procs for k in p.owed if p.owed[k] > 0",
                        "(k, p.txn[k]) for p in procs for k in p.txn",
                        "i for i in keys(`slots`) for p in procs if i in p.slots",
                        "i for p in procs for i in p.phantom")),
        () ->
            "count(true for s in %s for m in %s(%s))"
                .formatted(states, mail, random.of("s", "prev(s)")),
        () ->
            random
                .of(
                    "proc(`n1`).late",
                    "count(s.flag for s in %s)",
                    "sum(len(s.slots) for s in %s)",
                    "count(k == `1` or k in [`t0`] for s in %s for k in s.owed)",
                    "count(all(k in p.owed for p in procs) for k in keys(`owed`))")
                .formatted(states));
  }
}

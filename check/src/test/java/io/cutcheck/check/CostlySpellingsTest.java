package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Questions whose plain join lists all pairs. Four times the run may cost six times the steps, for
 * the engine and for the checker, and the one event that breaks the run must be found.
 */
class CostlySpellingsTest {
  private static final int OPERATIONS = 2_000;
  private static final int CLIENTS = 4;

  private interface Workload {
    void write(Logs logs, int operations, boolean broken);
  }

  private static final class Logs {
    private final Map<String, StringBuilder> lines = new HashMap<>();
    private int clock;

    void add(int process, String label, String more) {
      String event = "{'ts':%d,'label':'%s',%s}\n".formatted(++clock, label, more);
      lines
          .computeIfAbsent("c" + process + ".jsonl", _ -> new StringBuilder())
          .append(event.replace('\'', '"'));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ended and any(LOST and any(label(r) == 'out' and r.x > s.x for r in events) for s in"
            + " events if label(s) == 'in')",
        "ended and any(r.x > s.x and LOST for r in events if label(r) == 'out' for s in events if"
            + " label(s) == 'in')"
      })
  void aLostItemBelowOneThatCameOut(String predicate) throws Exception {
    assertScales(
        predicate.replace("LOST", "not any(label(t) == 'out' and t.x == s.x for t in events)"),
        (logs, operations, broken) -> {
          for (int item = 1; item <= operations; item++) {
            logs.add(item % CLIENTS, "in", "'set':{'x':%d}".formatted(item));
            if (!broken || item != operations - 9) {
              logs.add((item + 1) % CLIENTS, "out", "'set':{'x':%d}".formatted(item));
            }
          }
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "any(label(c) == 'crash' and not any(label(r) == 'restart' and seq(r) > seq(c) for r in"
            + " history(sender(m))) for m in sent for c in history(sender(m)))",
        "any(max(seq(c) for c in history(sender(m)) if label(c) == 'crash') > max(seq(r) for r in"
            + " history(sender(m)) if label(r) == 'restart') for m in sent)",
        "any(name(c) == src(m) and seq(c) <= seq(sender(m)) and not any(name(r) == name(c) and"
            + " seq(r) > seq(c) and seq(r) <= seq(sender(m)) for r in events if label(r) =="
            + " 'restart') for c in events if label(c) == 'crash' for m in sent)",
        "any(label(c) == 'crash' and not any(label(r) == 'restart' and before(c, r) for r in"
            + " history(e)) for e in events if label(e) == 'work' for c in history(e))",
        "any(count(label(c) == 'crash' for c in history(sender(m))) > count(label(r) == 'restart'"
            + " for r in history(sender(m))) for m in sent)"
      })
  void noSendAfterACrashUntilTheRestart(String predicate) throws Exception {
    assertScales(
        predicate,
        (logs, operations, broken) -> {
          for (int at = 1; at <= operations; at++) {
            int process = at % CLIENTS;
            if (at % 9 == 0) {
              logs.add(process, "crash", "'set':{'x':0}");
              if (!broken || at < operations - 9) {
                logs.add(process, "restart", "'set':{'x':1}");
              }
            }
            logs.add(process, "work", "'send':[{'id':'m%d','to':'c0'}]".formatted(at));
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"before(a, b) and before(y, x)", "ts(a) < ts(b) and ts(y) < ts(x)"})
  void noItemOvertakesAnother(String overtakes) throws Exception {
    assertScales(
        "any("
            + overtakes
            + " for a in events if label(a) == 'in' for x in events if label(x) == 'out' and x.x =="
            + " a.x for b in events if label(b) == 'in' for y in events if label(y) == 'out' and"
            + " y.x == b.x)",
        (logs, operations, broken) -> {
          for (int item = 1; item <= operations; item++) {
            logs.add(item % CLIENTS, "in", "'set':{'x':%d}".formatted(item));
            if (item > 20) {
              int oldest =
                  broken && item >= operations - 1 ? 2 * operations - 21 - item : item - 20;
              logs.add(item / 3 % CLIENTS, "out", "'set':{'x':%d}".formatted(oldest));
            }
          }
        });
  }

  /** Each holder tells the next by a message, but the last is told too soon if it is broken. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "any(k in q.holds for p, q in pairs(procs) for k in p.holds)",
        "any(p.holds[j] == q.holds[k] and p != q for p in procs for j in p.holds for q in procs for"
            + " k in q.holds)"
      })
  void noTwoHoldOneLock(String predicate) throws Exception {
    assertScales(
        predicate,
        (logs, operations, broken) -> {
          for (int turn = 1; turn <= operations; turn++) {
            int process = turn % CLIENTS;
            logs.add(
                process,
                "take",
                "'set':{'holds':{'a':1}}"
                    + (turn > 1 ? ",'recv':['m%d']".formatted(turn - 1) : ""));
            String send = "'send':[{'id':'m%d','to':'c%d'}]".formatted(turn, (turn + 1) % CLIENTS);
            boolean keeps = broken && turn == operations - 1;
            logs.add(process, "pass", keeps ? send : send + ",'set':{'holds':{'a':null}}");
          }
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ended and any(ts(f) - ts(e) > 5 and not any(ts(g) > ts(e) and ts(g) < ts(f) for g in"
            + " events if label(g) == 'ack') for e in events if label(e) == 'ack' for f in events"
            + " if label(f) == 'ack')",
        "ended and any(count(ts(y) - ts(x) >= ts(b) - ts(a) for x in events if label(x) == 'call'"
            + " for y in events if label(y) == 'ack' and y.x == x.x) == 1 for a in events if"
            + " label(a) == 'call' for b in events if label(b) == 'ack' and b.x == a.x)",
        "ended and any(label(s) == 'ack' and max(e.x if ts(e) < ts(s) else 0 for p in procs for e"
            + " in history(p)) > s.x for s in events)"
      })
  void noAnswerIsLate(String predicate) throws Exception {
    assertScales(
        predicate,
        (logs, operations, broken) -> {
          for (int call = 1; call <= operations; call++) {
            logs.add(call % CLIENTS, "call", "'set':{'x':%d}".formatted(call));
            for (int wait = 0; broken && call == operations - 9 && wait < 9; wait++) {
              logs.add(0, "wait", "'set':{'x':%d}".formatted(call + 1));
            }
            logs.add(call % CLIENTS, "ack", "'set':{'x':%d}".formatted(call));
          }
        });
  }

  private static void assertScales(String predicate, Workload workload) throws Exception {
    Verdict small = check(predicate, workload, OPERATIONS, false);
    Verdict large = check(predicate, workload, 4 * OPERATIONS, false);
    assertThat(List.of(small.status(), large.status())).containsOnly(Status.NEVER_HELD);
    assertThat(Certification.isPartial(large)).isFalse();
    for (String steps : List.of("steps", "checker_steps")) {
      assertThat(large.stats().get(steps)).as(steps).isLessThan(6 * small.stats().get(steps));
    }
    assertThat(check(predicate, workload, OPERATIONS, true).status()).isEqualTo(Status.HELD);
  }

  private static Verdict check(String predicate, Workload workload, int operations, boolean broken)
      throws Exception {
    var logs = new Logs();
    workload.write(logs, operations, broken);
    Map<String, String> files = new HashMap<>();
    logs.lines.forEach((name, lines) -> files.put(name, lines.toString()));
    Question question = Question.adHoc("possibly " + predicate.replace('\'', '"'));
    return new Checker(Traces.read(RunSource.ofLogs("run", files)))
        .check(question.withSkew(ClockSkew.parse("0")), CheckOptions.DEFAULT);
  }
}

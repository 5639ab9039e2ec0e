package io.cutcheck.verify;

import static io.cutcheck.verify.Finding.Level.IN_FULL;
import static io.cutcheck.verify.Finding.Level.IN_PART;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.verify.join.JoinChecker;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.RunClocks;
import io.cutcheck.verify.run.LogAudit;
import io.cutcheck.verify.run.Run;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** True verdicts that the checker once gave up on, failed on or refused. */
class PastFailuresTest {
  @TempDir Path folder;

  private static RandomRun run(String... logs) {
    Map<String, String> files = new TreeMap<>();
    for (String log : logs) {
      files.put("n" + files.size() + ".jsonl", log.replace('\'', '"'));
    }
    return new RandomRun("by hand", files);
  }

  private static Finding.Level certify(Trace trace, String table, Outcome outcome, Proof proof)
      throws Exception {
    Question question = Suite.parse("[q]\n" + table).questions().getFirst();
    return new Verifier(trace)
        .certify(question, outcome, proof, Meter.unlimited())
        .finding()
        .level();
  }

  @Test
  void aCountOfNestedConditionsIsNotMultipliedOut() throws Exception {
    Trace trace =
        Traces.read(RunSource.of(Path.of(getClass().getResource("nested-count").toURI())));
    String table =
        """
        query = '''definitely 3 == count(len(prev(prev(p)).mx) > 0 and any(true
          for k in prev(prev(prev(proc("n1")))).mb if label(proc("n0")) != "n0" for j in keys("ms"))
          for p in procs)'''
        """;
    var bottleneck =
        new Derivation.Bottleneck(new int[] {7, 35}, new int[] {44}, Derivation.BOUNDS);
    Outcome held = Verdicts.held(trace, new int[] {8, 21, 11});
    assertThat(certify(trace, table, held, Proof.of(bottleneck))).isEqualTo(IN_FULL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "p.log[p.cur] == 0",
        "p.cur not in p.log",
        "p.log[p.gone[1]] == 0",
        "p.log[p.text] == 0",
        "all(k != p.cur for k in p.log)",
        "all(p.log[m.index] == 0 for m in sent)"
      })
  void aKeyMayBeUnset(String condition) throws Exception {
    Trace trace =
        run(
                "{'init':{'x':0,'log':{'1':5}}}\n{'set':{'x':1},'send':[{'id':'m','to':'n1'}]}",
                "{'set':{'x':1},'recv':['m']}")
            .trace();
    String table =
        """
        query = 'definitely count(p.x == 1 and %s for p in procs) == 1'
        unset = { cur = 0, text = "", index = 0, gone = { 1 = 0 } }
        """
            .formatted(condition);
    assertThat(certify(trace, table, Verdicts.held(trace, new int[] {1, 0}), Proof.UNAIDED))
        .isEqualTo(IN_FULL);
  }

  /** The product passes 64 bits only for a process and itself, which is no pair. */
  @ParameterizedTest
  @ValueSource(strings = {"s.y == p.y", "s.y >= p.y", "true"})
  void arithmeticMayOverflowForBindingsThatAreRuledOut(String condition) throws Exception {
    Trace trace =
        run(
                "{'init':{'x':1099511627776,'y':0}}\n{'set':{'y':1}}",
                "{'init':{'x':1}}\n{'set':{'y':1}}")
            .trace();
    String some =
        "any(p.x * s.x < 0 and " + condition + " for p, q in pairs(procs) for s in history(q))";
    Outcome held = Verdicts.held(trace, new int[2]);
    assertThat(certify(trace, "query = 'possibly not " + some + "'", held, Proof.UNAIDED))
        .isEqualTo(IN_FULL);
    Query query = Queries.parse("possibly " + some);
    var run = new Run(trace);
    assertThat(
            new JoinChecker(run)
                .trueCut(
                    query.predicate(),
                    CutInterval.whole(new RunClocks(run).order(ClockSkew.UNBOUNDED)),
                    JoinPlan.AS_WRITTEN,
                    Meter.unlimited()))
        .isEmpty();
  }

  /** It was counted once for each time that it came, and the false claim was confirmed. */
  @Test
  void aKeyThatComesBackIsCountedOnce() throws Exception {
    Trace trace =
        run("{'set':{'m':{'k':1}}}\n{'set':{'m':{'k':null}}}\n{'set':{'m':{'k':1}}}").trace();
    String table = "query = 'possibly any(count(true for k in p.m) == 1 for p in procs)'";
    assertThat(certify(trace, table, Verdicts.NEVER_HELD, Proof.of(Derivation.JOIN_AS_WRITTEN)))
        .isEqualTo(Finding.Level.REFUSED);
  }

  @Test
  void aKeyMayHaveALoneSurrogate() throws Exception {
    RandomRun run =
        run("{'set':{'m':{'\\ud83d':1,'\\ud83e':2,'\\\\ud83d':3},'\\ud83d':'\\ud83d'}}");
    LogAudit.confirm(run.trace(), run.writeTo(folder));
    var verifier = new Verifier(run.trace());
    Query query = Queries.parse("possibly any(len(p.m) not in [0, 3] for p in procs)");
    assertThat(verifier.verify(Verdicts.of(query, Verdicts.NEVER_HELD), false).level())
        .isEqualTo(IN_FULL);
  }

  @Test
  void aLargerBudgetGivesTheCheckerMoreSteps() {
    String[] logs = new String[10];
    Arrays.fill(logs, "{'set':{'x':1}}\n{'set':{'x':2}}");
    var verifier = new Verifier(new Run(run(logs).trace()), 1_000);
    Query query = Queries.parse("possibly sum(2 * p.x for p in procs) % 2 == 1");
    var certificate =
        verifier.certify(
            Question.of("q", query), Verdicts.NEVER_HELD, Proof.UNAIDED, Meter.unlimited());
    assertThat(certificate.finding().level()).isEqualTo(IN_FULL);
    // Whoever verifies it with fewer steps must not refuse it.
    assertThat(
            verifier
                .verify(Verdicts.of(query, Verdicts.NEVER_HELD, certificate.proof()), true)
                .level())
        .isEqualTo(IN_PART);
  }
}

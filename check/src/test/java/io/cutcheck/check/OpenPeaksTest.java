package io.cutcheck.check;

import static io.cutcheck.testkit.GossipRuns.LAGGING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.BoundWitness;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.GossipRuns;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Peaks that the rules leave open: their intervals, {@code tolerance}, and the windows' turn. */
class OpenPeaksTest {
  private static final CheckOptions WITH_PROOFS = CheckOptions.DEFAULT.withProofs(true);
  private static final String RESIDUE =
      "(5000 + sum(p.x for p in procs) * sum(p.y for p in procs) % 10007)";
  private static final Trace SHORT = GossipRuns.of(6, 60).trace();

  private static Question question(String query, String more) throws SuiteError {
    return Suite.parse("[q]\nquery = '" + query + "'\n" + more).questions().getFirst();
  }

  private static Verdict check(Trace trace, Question question) throws IOException {
    Verdict verdict = new Checker(trace).check(question, WITH_PROOFS);
    Verdict read = Verdict.parse(verdict.toBytes());
    assertThat(read.toJson()).isEqualTo(verdict.toJson());
    return read;
  }

  private static long bound(Verdict verdict, String key) {
    return Long.parseLong(verdict.text(key).orElseThrow());
  }

  private static Finding verifyWith(Verdict verdict, String original, String forged)
      throws IOException {
    assertThat(verdict.toJson()).contains(original);
    byte[] json = verdict.toJson().replace(original, forged).getBytes(UTF_8);
    return new Verifier(SHORT).verify(Verdict.parse(json), true);
  }

  @ParameterizedTest
  @CsvSource({"highest, at_least, 1", "lowest -, at_most, -1"})
  void itHasBothBoundsAndIsNoWorseThanTheRunsOwnSchedule(String direction, String near, int sign)
      throws Exception {
    Question question = question(direction + RESIDUE, "budget = 0");
    Verdict verdict = check(SHORT, question);
    var verifier = new Verifier(SHORT);
    EventOrder order = EventOrder.of(SHORT);
    assertThat(verdict.status()).isEqualTo(Status.INCOMPLETE);
    assertThat(IntStream.rangeClosed(0, order.openCount()))
        .allMatch(
            it ->
                sign * verifier.valueAt(question, order.cutAt(it), Meter.unlimited())
                    <= sign * bound(verdict, near));
    assertThat(bound(verdict, "at_least")).isLessThan(bound(verdict, "at_most"));
    int[] witness = ((BoundWitness) verdict.details().get(BoundWitness.KEY)).cut().cut();
    assertThat(verifier.valueAt(question, witness, Meter.unlimited()))
        .isEqualTo(bound(verdict, near));
    assertThat(Certification.in(verdict)).hasValue("confirmed in full");
    assertThat(verifier.verify(verdict, true).note())
        .contains("is true")
        .doesNotContain("trust", "false");
    String key = "\"" + near + "\":";
    long value = bound(verdict, near);
    assertThat(verifyWith(verdict, key + value, key + (value + sign)).isRefused()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"highest, at_least, at_most", "lowest -, at_most, at_least"})
  void withinItsToleranceItIsMeasuredAndKeepsItsBounds(String direction, String near, String far)
      throws Exception {
    Verdict verdict = check(SHORT, question(direction + RESIDUE, "budget = 0\ntolerance = 0.5"));
    assertThat(verdict.outcome())
        .isInstanceOfSatisfying(
            Outcome.Measured.class, it -> assertThat(it.value()).isEqualTo(bound(verdict, near)));
    assertThat(bound(verdict, near)).isNotEqualTo(bound(verdict, far));
    assertThat(new Verifier(SHORT).verify(verdict, true).level()).isEqualTo(Finding.Level.IN_FULL);
    for (String forged :
        new String[] {"\"tolerance\":0.000001", "\"tolerance\":7", "\"other\":1"}) {
      assertThat(verifyWith(verdict, "\"tolerance\":0.5", forged).isRefused()).as(forged).isTrue();
    }
    Verdict strict = check(SHORT, question(direction + RESIDUE, "budget = 0\ntolerance = 1e-6"));
    assertThat(strict.status()).isEqualTo(Status.INCOMPLETE);
  }

  @Test
  void aLimitThatSomeCutPassesIsRefusedWhateverTheTolerance() throws Exception {
    Verdict verdict = check(SHORT, question("highest sum(p.x for p in procs)", "tolerance = 0.5"));
    long peak = bound(verdict, "at_most");
    assertThat(verifyWith(verdict, "\"at_most\":" + peak, "\"at_most\":" + (peak + 1)).isRefused())
        .isFalse();
    assertThat(verifyWith(verdict, "\"at_most\":" + peak, "\"at_most\":" + (peak - 1)).isRefused())
        .isTrue();
    String empty = "{\"n0\":0,\"n1\":0,\"n2\":0,\"n3\":0,\"n4\":0,\"n5\":0}";
    String cut = verdict.outcome().anyWitness().orElseThrow().toJson();
    assertThat(verifyWith(verdict, cut, empty).isRefused()).isTrue();
  }

  @Test
  void aSuiteKeepsItsTolerance() throws SuiteError {
    Suite suite = Suite.parse("[q]\nquery = 'highest 7'\ntolerance = 5e-2");
    assertThat(Suite.parse(suite.toToml()).questions().getFirst().tolerance()).hasToString("0.05");
    assertThatThrownBy(() -> question("possibly true", "tolerance = 0.1"))
        .hasMessageContaining("only \"highest\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "-0.1", "'5%'", "nan", "inf", "true"})
  void aToleranceIsAShare(String given) {
    assertThatThrownBy(() -> question("highest 7", "tolerance = " + given))
        .hasMessageContaining("a share from 0 to 1");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3_000_000, 30_000_000})
  void theWindowsAndTheirCheckKeepToTheBudget(long budget) throws Exception {
    Trace trace = GossipRuns.of(24, 10_000).trace();
    var checker = new Checker(trace);
    for (String query : List.of("highest " + RESIDUE, "possibly " + RESIDUE + " * 2 == 10001")) {
      Map<String, Long> free =
          checker.check(question(query, "budget = 0"), CheckOptions.DEFAULT).stats();
      Map<String, Long> paid =
          checker.check(question(query, "budget = " + budget), CheckOptions.DEFAULT).stats();
      assertThat(stepsIn(paid) - stepsIn(free)).as(query).isLessThanOrEqualTo(budget + budget / 10);
    }
  }

  private static long stepsIn(Map<String, Long> stats) {
    return stats.get("steps") + stats.get("checker_steps");
  }

  @ParameterizedTest
  @ValueSource(longs = {20_000_000, 100_000_000, 300_000_000})
  void atASmallBudgetAPeakIsConfirmedOrElseOpenWithBothBounds(long budget) throws Exception {
    Verdict peak =
        check(
            GossipRuns.of(24, 10_000).trace(),
            question("highest " + LAGGING, "budget = " + budget));

    assertThat(Certification.in(peak)).hasValue("confirmed in full");
    if (!peak.status().isDecided()) {
      assertThat(bound(peak, "at_least")).isLessThan(bound(peak, "at_most"));
    }
  }

  /** Each sink may lag to the start of the run, so all its events are in every later tick. */
  @Test
  void processesThatNeverSendDoNotFillTheWindows() throws Exception {
    int pairs = 16;
    int rounds = 320;
    Map<String, String> logs = new TreeMap<>();
    for (int pair = 0; pair < pairs; pair++) {
      var writer = new StringBuilder("{\"init\":{\"pair\":%s,\"n\":0}}\n".formatted(pair));
      var sink = new StringBuilder(writer);
      for (int round = 1; round <= rounds; round++) {
        writer.append(
            "{\"set\":{\"n\":%s,\"on\":%s},\"send\":[{\"id\":\"m%s-%s\",\"to\":\"s%s\"}]}\n"
                .formatted(round, round % 7 == 0, pair, round, pair));
        sink.append("{\"recv\":[\"m%s-%s\"],\"set\":{\"n\":%s}}\n".formatted(pair, round, round));
      }
      logs.put("w" + pair + ".jsonl", writer.toString());
      logs.put("s" + pair + ".jsonl", sink.toString());
    }
    Trace trace = new RandomRun("sinks", logs).trace();
    String lag =
        "highest sum(w.n - s.n for w in procs(\"w*\") if w.on for s in procs(\"s*\") if s.pair =="
            + " w.pair)";

    Verdict peak = check(trace, question(lag, ""));

    assertThat(peak.outcome())
        .isInstanceOfSatisfying(
            Outcome.Measured.class,
            it -> assertThat(it.value()).isEqualTo(pairs * (rounds / 7 * 7L)));
    assertThat(Certification.in(peak)).hasValue("confirmed in full");
  }

  @Test
  void onALongRunTheWindowsDecideWhatTheSearchLeavesOpen() throws Exception {
    Trace trace = GossipRuns.of(24, 10_000).trace();
    Verdict peak = check(trace, question("highest " + LAGGING, "budget = 1_250_000_000"));
    assertThat(peak.outcome().method()).isEqualTo("windows");
    assertThat(Certification.in(peak)).hasValue("confirmed in full");
    assertThat(new Verifier(trace).verify(peak, true).level()).isEqualTo(Finding.Level.IN_FULL);

    String beyond = "possibly " + LAGGING + " > " + ((Outcome.Measured) peak.outcome()).value();
    Verdict never = check(trace, question(beyond, "budget = 1_250_000_000"));
    assertThat(never.status()).isEqualTo(Status.NEVER_HELD);
    assertThat(never.outcome().method()).isEqualTo("windows");
    assertThat(new Verifier(trace).verify(never, true).level()).isEqualTo(Finding.Level.IN_FULL);
  }
}

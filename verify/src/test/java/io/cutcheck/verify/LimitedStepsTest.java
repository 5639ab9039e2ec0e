package io.cutcheck.verify;

import static io.cutcheck.verify.Finding.Level.IN_FULL;
import static io.cutcheck.verify.Finding.Level.IN_PART;
import static io.cutcheck.verify.Finding.Level.REFUSED;
import static io.cutcheck.verify.Finding.Level.UNCONFIRMED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.Json;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.query.proof.SumBound;
import io.cutcheck.query.proof.SumId;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.verify.run.Run;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What happens where the checker can't find the answer by itself, as on a large run. */
class LimitedStepsTest {
  private static final int PAIRS = 40;
  private static final long STEPS = 200_000;

  /** Each "a" holds 1, gives it up as it sends, and then its "b" takes it: 40 in all, at most. */
  private static final RandomRun HANDOVERS = handovers(1);

  private static final Query OVER_40 = Queries.parse("possibly sum(p.x for p in procs) > 40");
  private static final Query OVER_39 = Queries.parse("possibly sum(p.x for p in procs) > 39");
  private static final Query ODD = Queries.parse("possibly sum(2 * p.x for p in procs) % 2 == 1");

  private final Verifier verifier = new Verifier(new Run(HANDOVERS.trace()), STEPS);

  private static RandomRun handovers(int lastTakes) {
    Map<String, String> logs = new TreeMap<>();
    for (int pair = 10; pair < 10 + PAIRS; pair++) {
      logs.put(
          "a%d.jsonl".formatted(pair),
          "{'init':{'x':1,'s':'a%d'}}\n{'set':{'x':0},'send':[{'id':'%<d','to':'b%<d'}]}"
              .formatted(pair));
      logs.put(
          "b%d.jsonl".formatted(pair),
          "{'recv':['%d'],'set':{'x':%d}}".formatted(pair, pair == 9 + PAIRS ? lastTakes : 1));
    }
    logs.replaceAll((_, log) -> log.replace('\'', '"'));
    return new RandomRun("handovers", logs);
  }

  /** This amount from each receive to its send. */
  private static Proof flow(long amount) {
    long[] amounts = new long[PAIRS];
    Arrays.fill(amounts, amount);
    int[] receives = IntStream.range(PAIRS, 2 * PAIRS).toArray();
    Flow flow = new Flow(receives, IntStream.range(0, PAIRS).toArray(), amounts);
    long id = 0;
    for (int event = 0; event < 2 * PAIRS; event++) {
      id += SumId.ofEvent(event, event < PAIRS ? -1 : 1);
    }
    var bound =
        new SumBound(
            List.of(new SumBound.Multiple(id, 1)),
            0,
            new int[0],
            List.of(new SumBound.Window(0, 0, flow)));
    return Proof.of(new Derivation.SumBounds(List.of(bound), Derivation.BOUNDS));
  }

  private static Proof bottleneck(int after, int before) {
    return Proof.of(
        new Derivation.Bottleneck(new int[] {after}, new int[] {before}, Derivation.BOUNDS));
  }

  private Finding.Level neverHeld(Query query, Proof proof) {
    return verifier.verify(Verdicts.of(query, Verdicts.NEVER_HELD, proof), true).level();
  }

  @Test
  void aFlowConfirmsWhatNoSearchCould() {
    assertThat(neverHeld(OVER_40, flow(1))).isEqualTo(IN_FULL);
    assertThat(neverHeld(OVER_40, flow(0))).isEqualTo(REFUSED);
    assertThat(neverHeld(OVER_40, flow(-1))).isEqualTo(REFUSED);
    assertThat(neverHeld(OVER_40, Proof.UNAIDED)).isEqualTo(REFUSED);
    assertThat(neverHeld(OVER_39, flow(1))).isEqualTo(REFUSED);
  }

  @Test
  void aFlowServesEveryMultipleOfItsSum() {
    Query tripled = Queries.parse("possibly 3 * sum(p.x for p in procs) > 120");
    assertThat(neverHeld(tripled, flow(1))).isEqualTo(IN_FULL);
  }

  @Test
  void theFlowsOfVersion1AreStillRead() {
    Function<IntStream, String> list = numbers -> Arrays.toString(numbers.toArray());
    String json =
        "{\"flows\":[{\"from\":%s,\"to\":%s,\"amounts\":%s}],\"gates\":[]}"
            .formatted(
                list.apply(IntStream.range(PAIRS, 2 * PAIRS)),
                list.apply(IntStream.range(0, PAIRS)),
                list.apply(IntStream.range(0, PAIRS).map(_ -> 1)));
    Verdict old =
        Verdicts.of(OVER_40, Verdicts.NEVER_HELD).withDetail(Verifier.PROOF, new Json.Raw(json));
    assertThat(verifier.verify(old, true).level()).isEqualTo(IN_FULL);
  }

  @Test
  void aProofMayBeMissingOnlyFromAReportWithoutProofs() {
    Verdict bare = Verdicts.of(OVER_40, Verdicts.NEVER_HELD);
    assertThat(verifier.verify(bare, false).level()).isEqualTo(UNCONFIRMED);
    assertThat(verifier.verify(bare, true).level()).isEqualTo(REFUSED);
    Verdict noSchedule = Verdicts.of(Queries.parse("definitely false"), Verdicts.AVOIDABLE);
    assertThat(verifier.verify(noSchedule, false).level()).isEqualTo(IN_FULL);
    assertThat(verifier.verify(noSchedule, true).level()).isEqualTo(REFUSED);
  }

  @Test
  void aGapExcusesItsOwnClaimAndNoOther() throws Exception {
    Query query = Queries.parse(ODD.text() + " and proc(\"a10\").s != \"z\"");
    Proof admitted =
        verifier
            .certify(
                Question.of("q", query),
                Verdicts.NEVER_HELD,
                Proof.UNAIDED,
                Meter.of(STEPS, SafePoint.ON_INTERRUPT))
            .proof();
    Verdict published = Verdict.parse(Verdicts.of(query, Verdicts.NEVER_HELD, admitted).toBytes());

    Verifier later = new Verifier(new Run(HANDOVERS.trace()), STEPS);
    assertThat(later.verify(published, true).level()).isEqualTo(IN_PART);
    assertThat(neverHeld(OVER_40, admitted)).isEqualTo(REFUSED);
    Verifier neighbour = new Verifier(new Run(handovers(2).trace()), STEPS);
    assertThat(neighbour.verify(published, true).level()).isEqualTo(REFUSED);
  }

  @Test
  void aBottleneckMustBePassedByEverySchedule() {
    Query query = Queries.parse("definitely sum(p.x for p in procs) < 40");
    int[] witness = new int[2 * PAIRS];
    witness[0] = 1;
    Outcome held = Verdicts.held(HANDOVERS.trace(), witness);
    Query inFlight = Queries.parse("definitely any(true for m in inflight)");
    Proof ownReceive = bottleneck(0, PAIRS);
    assertThat(verifier.verify(Verdicts.of(inFlight, held, ownReceive), true).level())
        .isEqualTo(IN_FULL);
    for (int exit : new int[] {0, PAIRS + 1, 2 * PAIRS, -1}) {
      Proof wrong = bottleneck(0, exit);
      assertThat(verifier.verify(Verdicts.of(query, held, wrong), true).level()).isEqualTo(REFUSED);
    }
  }

  @Test
  void aProofSurvivesJsonAndNothingElseIsOne() throws Exception {
    Verdict good = Verdicts.of(OVER_40, Verdicts.NEVER_HELD, flow(1));
    assertThat(verifier.verify(Verdict.parse(good.toBytes()), true).level()).isEqualTo(IN_FULL);
    Query easy = Queries.parse("possibly false");
    for (String json :
        List.of(
            "null",
            "{'flows':{}}",
            "{'trust':true}",
            "{'flows':[{'from':[1],'to':[],'amounts':[1]}]}",
            "{'flows':[{'from':[4294967296],'to':[0],'amounts':[1]}]}",
            "{'gates':[{'after':[1.5],'before':[]}]}",
            "{'gap':{'claim':'x'}}")) {
      Verdict bad =
          Verdicts.of(easy, Verdicts.NEVER_HELD)
              .withDetail(Verifier.PROOF, new Json.Raw(json.replace('\'', '"')));
      assertThat(verifier.verify(bad, true).level()).as(json).isEqualTo(REFUSED);
    }
  }

  @Test
  void aSearchStopsAtItsBudgetAndAtTheSafePoint() {
    Question question = Question.of("q", ODD);
    Meter small = Meter.of(STEPS, SafePoint.ON_INTERRUPT);
    assertThat(
            verifier.certify(question, Verdicts.NEVER_HELD, Proof.UNAIDED, small).finding().level())
        .isEqualTo(UNCONFIRMED);
    assertThat(small.used()).isLessThan(2 * STEPS);

    AtomicInteger reached = new AtomicInteger();
    Meter cancelled =
        Meter.of(
            Long.MAX_VALUE,
            () -> {
              if (reached.incrementAndGet() == 3) {
                throw new CancellationException();
              }
            });
    assertThatThrownBy(
            () -> verifier.certify(question, Verdicts.NEVER_HELD, Proof.UNAIDED, cancelled))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void valuesAtTheEdgeOf64BitsAreComparedExactly() {
    String high = "{\"set\":{\"x\":9223372036854775807}}\n";
    String low = "{\"set\":{\"x\":-9223372036854775808}}\n";
    Verifier edges =
        new Verifier(
            new RandomRun("edges", Map.of("a.jsonl", high + low, "b.jsonl", low + high)).trace());
    String apart = "possibly proc(\"a\").x > proc(\"b\").x";
    assertThat(edges.verify(Verdicts.of(Queries.parse(apart), Verdicts.NEVER_HELD), false).level())
        .isEqualTo(REFUSED);
    Query both = Queries.parse(apart + " and max(p.x for p in procs) == min(p.x for p in procs)");
    assertThat(edges.verify(Verdicts.of(both, Verdicts.NEVER_HELD), false).level())
        .isEqualTo(IN_FULL);
  }
}

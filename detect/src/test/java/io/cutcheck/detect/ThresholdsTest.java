package io.cutcheck.detect;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Moves a threshold across the point where the answer changes, against brute force. A random one
 * seldom lands there, and only there are the costlier methods needed.
 */
@Tag("long")
class ThresholdsTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long RUNS = Long.getLong("runs", 120);
  private static final int THRESHOLDS = 12;
  private static final int OFTEN = 3;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          valley avoidable; gate held | definitely sum(p.x for p in procs) - sum(m.credits for m in inflight) > #
          gate held | definitely count(not lost(m) for m in inflight) > # and any(p.a for p in procs)
          first held | definitely sum(p.up for p in procs) >= # and sum(p.up + p.x for p in procs) < # + 6
          few held | definitely any(p.x > q.x + # for p, q in pairs(procs))
          join held; join never_held | possibly any(p.up * q.term == # or p.x % 3 * q.up == # + 5 for p, q in pairs(procs))
          join held; join never_held | possibly any(abs(p.x - q.up) == # for p, q in pairs(procs))
          pivot held; pivot never_held | possibly all(abs(p.x - q.x) < # for p, q in pairs(procs)) and proc("n0").up > 1
          join never_held | possibly any(p.lease and q.lease and count(r.up > p.up + # for r in procs) > 1 for p, q in pairs(procs))
          join never_held; join held | possibly any(m.credits > # and any(n.credits != m.credits and n.credits > # for n in inflight) for m in inflight)
          join held; join never_held | possibly any(p.up * (q.x - prev(q).x) == # + p.term for p, q in pairs(procs))
          join held; join never_held | possibly max(p.up for p in procs) > min(p.up for p in procs) + # and any(p.a for p in procs)
          join held; join never_held | possibly any(p.up > q.up + # for p, q in pairs(procs)) and not any(p.b for p in procs) and not ended
          join held; join never_held | possibly max(p.x for p in procs if p.a) - min(p.up for p in procs if p.b) > # - 3
          join held; join never_held | possibly max(p.up for p in procs) == min(p.x for p in procs if p.a) + #
          join held; join never_held | possibly min(p.x for p in procs if p.b) + 4 >= # - max(-p.up for p in procs if p.a)
          join held; join never_held | possibly sum(p.x for p in procs) > 3 and any(p.up > q.x + # for p, q in pairs(procs))
          join held; join never_held | possibly count(p.up > q.x + # for p, q in pairs(procs)) >= 2
          local held | possibly any(m.credits > # and any(n.credits >= m.credits for n in inflight) for m in inflight) or proc("n0").x == #
          sum held | possibly any(sum(q.x for q in procs if q.role == p.role) > # for p in procs)
          blend never_held | possibly count(p.lease for p in procs) * sum(m.credits for m in inflight) > 2 * #
          span never_held | possibly count(p.lease for p in procs) * max(m.credits for m in inflight) > #
          blend never_held | possibly sum(p.x for p in procs) >= # and sum(m.credits for m in inflight) - sum(p.up for p in procs) >= # - 6
          blend never_held | possibly abs(sum(p.x for p in procs)) * (3 - count(p.a for p in procs)) + count(true for m in inflight) == 2 * #
          staircase never_held | possibly max(proc("n0").up, proc("n1").up) + max(proc("n1").up, proc("n2").up) + max(proc("n2").up, proc("n0").term) + max(proc("n1").up, proc("n0").up) + max(proc("n1").up, proc("n2").x) - 4 * proc("n0").up > #
          staircase never_held | possibly min(proc("n0").up, proc("n1").up) + max(proc("n1").up, proc("n2").up) + min(proc("n2").up, proc("n0").term) + max(proc("n0").up, proc("n1").x) + min(proc("n1").up, proc("n2").up) - 4 * proc("n1").up < 4 - #
          staircase never_held | possibly max(proc("n0").up, proc("n1").up) + max(proc("n1").up, proc("n2").up) + max(proc("n2").up, proc("n0").term) - 3 * proc("n0").up > #
          factor never_held | possibly count(p.a and q.a for p, q in pairs(procs)) + sum(p.up for p in procs) == 2 * #
          factor never_held | possibly count(p.a and q.b for p, q in pairs(procs)) - count(p.lease for p in procs) > #
          direct never_held | possibly any(count(dst(m) == name(p) for m in inflight) > # for p in procs)
          """)
  void everyThresholdIsDecidedRightly(String answers, String template) {
    Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS),
        seed -> {
          RandomRun run = seed % 4 == 0 ? RandomRuns.of(seed, 5, 22) : RandomRuns.small(seed);
          Trace trace = run.trace();
          BruteForce truth = new BruteForce(trace);
          Detector detector = Detectors.withoutJoins(trace);
          Detector withJoins = new Detector(trace);
          for (int threshold = 0; threshold < THRESHOLDS; threshold++) {
            Query query = Queries.parse(template.replace("#", Integer.toString(threshold)));
            try {
              String written = DetectorTest.compare(detector, truth, query);
              String joined = DetectorTest.compare(withJoins, truth, query);
              DetectorTest.count(answers.startsWith("join") ? joined : written, counts);
            } catch (RuntimeException | AssertionError failure) {
              throw new AssertionError(run + ": " + query.text() + ": " + failure, failure);
            }
          }
        });
    if (Boolean.getBoolean("counts")) {
      System.out.println(template + " " + counts);
    }
    for (String answer : answers.split("; ")) {
      assertThat(counts.getOrDefault(answer, 0))
          .as("%s in %s", answer, counts)
          .isGreaterThan(OFTEN);
    }
  }
}

package io.cutcheck.detect.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.Decision;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither threads nor checkpoints may show in a decision. */
class DeterminismTest {
  private static final String SUM = "sum(p.x for p in procs)";
  private static final Trace WIDE = BoundQuery.silentRun(1, 7, 8);
  private static final Trace NARROW = BoundQuery.silentRun(2, 6, 6);

  @ParameterizedTest
  @CsvSource({
    "wide, possibly SUM == 5, never",
    "wide, possibly SUM // 10000000 == 123456, held",
    "narrow, definitely SUM % 1009 == 5, avoided",
    "narrow, definitely count(p.x == 0 for p in procs) == 0 and SUM % 1009 >= 0"
        + " and proc(\"n0\").x % 1009 + SUM % 2 > 1 or SUM % 1009 == 5, held"
  })
  void theSameOnAnyWorkersAndFromAnyCheckpoint(String run, String text, String end) {
    BoundQuery question =
        BoundQuery.of(run.equals("wide") ? WIDE : NARROW, text.replace("SUM", SUM));
    Keeping keeping = new Keeping();
    Decision decision;
    long budget = 1_000;
    int incomplete = -1;
    do {
      budget *= 3;
      incomplete++;
      decision = question.search(budget, Workers.inline());
      String fresh = BoundQuery.told(decision);
      assertThat(BoundQuery.told(question.search(budget, Workers.threads(7)))).isEqualTo(fresh);
      assertThat(BoundQuery.told(question.search(budget, keeping))).isEqualTo(fresh);
    } while (decision instanceof Decision.Incomplete);
    assertThat(BoundQuery.told(decision)).startsWith(end);
    assertThat(incomplete).isGreaterThan(3);
    assertThat(keeping.resumed).isEqualTo(incomplete);
  }

  @Test
  void aCheckpointThatCannotBeReadIsRefusedAndChangesNothing() {
    BoundQuery question = BoundQuery.of(NARROW, "definitely " + SUM + " % 1009 == 5");
    String fresh = BoundQuery.told(question.search(1L << 40, Workers.inline()));
    // After the level, the steps and the cuts: no chunk, an empty one, and half a length.
    for (int bytes : new int[] {3, 24, 32, 28}) {
      Keeping keeping = new Keeping();
      keeping.checkpoints.put(1L, new byte[bytes]);
      assertThat(BoundQuery.told(question.search(1L << 40, keeping))).isEqualTo(fresh);
      assertThat(keeping.refused).isOne();
    }
  }

  @Test
  void aCountIsTheSameOnAnyWorkersAndWithinAnyBudget() {
    Trace trace = RandomRuns.of(3, 8, 500).trace();
    for (long budget : new long[] {1, 1_000_000, 30_000_000}) {
      CutCount alone = CutCount.count(trace, budget, Workers.inline());
      assertThat(CutCount.count(trace, budget, Workers.threads(5))).isEqualTo(alone);
    }
    assertThat(CutCount.count(trace, 1, Workers.inline()).complete()).isFalse();
  }

  /** Keeps the checkpoint at which each budget ran out. */
  private static final class Keeping implements Workers {
    private final TreeMap<Long, byte[]> checkpoints = new TreeMap<>();
    private int resumed;
    private int refused;

    @Override
    public WorkerSession openSession(Task task) {
      return new WorkerSession() {
        @Override
        public Supplier<byte[]> submit(byte[] unit) {
          return () -> task.run(unit);
        }

        @Override
        public Optional<byte[]> checkpoint(long budget) {
          resumed += checkpoints.isEmpty() ? 0 : 1;
          return Optional.ofNullable(checkpoints.floorEntry(budget)).map(Map.Entry::getValue);
        }

        @Override
        public void refuseCheckpoint() {
          refused++;
        }

        @Override
        public void suspend(Supplier<Optional<Checkpoint>> checkpoint) {
          checkpoint.get().ifPresent(kept -> checkpoints.put(kept.steps(), kept.state()));
        }
      };
    }
  }
}

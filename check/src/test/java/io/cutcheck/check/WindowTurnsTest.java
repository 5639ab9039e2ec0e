package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.detect.search.SearchProgress;
import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.WorkerSession.Checkpoint;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Question;
import io.cutcheck.query.Tolerance;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.GossipRuns;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The solver's turns as units: no verdict depends on who takes them, or on a crash. */
class WindowTurnsTest {
  private static final Trace TRACE = GossipRuns.of(24, 10_000).trace();
  private static final Question PEAK = Question.adHoc("highest " + GossipRuns.LAGGING);
  private static final CheckOptions OPTIONS = CheckOptions.DEFAULT.withCertify(false);

  /** Keeps the latest checkpoint, has another machine's task run the units, and may crash. */
  private static final class Farm implements Workers {
    private final List<Checkpoint> saved = new ArrayList<>();
    private Task helper;
    private int turns;
    private int crashesAfter = Integer.MAX_VALUE;

    @Override
    public WorkerSession openSession(Task task) {
      Task runner = helper == null ? task : helper;
      return new WorkerSession() {
        @Override
        public Supplier<byte[]> submit(byte[] unit) {
          return () -> {
            if (++turns > crashesAfter) {
              throw new CancellationException();
            }
            return runner.run(unit);
          };
        }

        @Override
        public Optional<byte[]> checkpoint(long budget) {
          return saved.reversed().stream()
              .filter(it -> it.steps() <= budget)
              .findFirst()
              .map(Checkpoint::state);
        }

        @Override
        public void passed(
            Supplier<SearchProgress> progress, Supplier<Optional<Checkpoint>> checkpoint) {
          checkpoint.get().ifPresent(saved::add);
        }
      };
    }
  }

  private static String verdict(Question question, Workers workers) {
    Verdict verdict = new Checker(TRACE).check(question, OPTIONS.withWorkers(workers));
    return verdict.withoutStats().toJson() + verdict.stats().get("steps");
  }

  @Test
  void threadsAndAnotherMachineGiveTheSameVerdictInTheSameSteps() {
    var farm = new Farm();
    assertThatThrownBy(
            () ->
                verdict(
                    PEAK,
                    task -> {
                      farm.helper = task;
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
    assertThat(verdict(PEAK, Workers.inline()))
        .contains("\"measured\"", "\"windows\"")
        .isEqualTo(verdict(PEAK, Workers.threads(4)))
        .isEqualTo(verdict(PEAK, farm));
  }

  @Test
  void aCrashLosesOnlyTheTurnUnderWay() {
    var calm = new Farm();
    String expected = verdict(PEAK, calm);
    var farm = new Farm();
    for (int crash = 1; crash <= 3; crash++) {
      farm.crashesAfter = crash * calm.turns / 4;
      assertThatThrownBy(() -> verdict(PEAK, farm)).isInstanceOf(CancellationException.class);
    }
    farm.crashesAfter = Integer.MAX_VALUE;
    assertThat(verdict(PEAK, farm)).isEqualTo(expected);
    assertThat(farm.turns).isEqualTo(calm.turns + 3);
  }

  @Test
  void theCheckpointsOfAnotherBudgetOrToleranceChangeNoVerdict() {
    var farm = new Farm();
    verdict(PEAK, farm);
    List<Checkpoint> all = List.copyOf(farm.saved);
    Question brief = PEAK.withBudget(all.get(all.size() / 2).steps() / 40 * 100);
    // The search that follows the windows has checkpoints of its own.
    boolean[] isFirst = {true};
    Workers onlyWindows =
        task -> {
          Workers workers = isFirst[0] ? farm : Workers.inline();
          isFirst[0] = false;
          return workers.openSession(task);
        };
    assertThat(verdict(brief, onlyWindows)).isEqualTo(verdict(brief, Workers.inline()));
    Question loose = PEAK.withTolerance(Tolerance.parse("0.2").orElseThrow());
    assertThat(verdict(loose, farm)).isEqualTo(verdict(loose, Workers.inline()));
  }
}

package io.cutcheck.check;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The search for one binding of a {@code for} is saved and resumed like that of a whole query. */
class SearchedPartsTest {
  private final Map<Long, byte[]> saved = new HashMap<>();
  private int units;

  @Test
  void aLargerBudgetGoesOnWhereASmallerOneStopped() throws Exception {
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 9; process++) {
      logs.put(
          "n" + process + ".jsonl",
          IntStream.of(1, 3, 4, 6, 8, 10, 11)
              .mapToObj("{\"set\":{\"x\":%d}}\n"::formatted)
              .collect(joining()));
    }
    var checker = new Checker(Traces.read(RunSource.ofLogs("run", logs)));
    Question question =
        Question.adHoc(
            "for q in procs(\"n0\"): definitely (sum(p.x for p in procs) + 1) // 2 % 50 == 21");
    CheckOptions options = CheckOptions.DEFAULT.withWorkers(this::session);

    Verdict fresh = checker.check(question.withBudget(400_000_000), options);
    int freshUnits = units;
    saved.clear();
    checker.check(question.withBudget(200_000_000), options);
    units = 0;
    Verdict resumed = checker.check(question.withBudget(400_000_000), options);

    assertThat(resumed.withoutStats()).isEqualTo(fresh.withoutStats());
    assertThat(units).isPositive().isLessThan(freshUnits);
  }

  private WorkerSession session(Workers.Task task) {
    return new WorkerSession() {
      @Override
      public Supplier<byte[]> submit(byte[] unit) {
        units++;
        return () -> task.run(unit);
      }

      @Override
      public Optional<byte[]> checkpoint(long budget) {
        return Optional.ofNullable(saved.get(task.fingerprint()));
      }

      @Override
      public void suspend(Supplier<Optional<Checkpoint>> checkpoint) {
        saved.put(task.fingerprint(), checkpoint.get().orElseThrow().state());
      }
    };
  }
}

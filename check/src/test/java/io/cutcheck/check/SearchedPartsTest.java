package io.cutcheck.check;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.search.SearchProgress;
import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The search for one binding of a {@code for} is saved and resumed like that of a whole query. */
class SearchedPartsTest {
  private final Map<Long, byte[]> saved = new HashMap<>();
  private int units;
  private boolean savesOften;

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

  @Test
  void shortPartsThatHaveEndedAreNotSearchedAgainAndChangeNoVerdict() throws Exception {
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 7; process++) {
      logs.put(
          "n" + process + ".jsonl",
          IntStream.of(1, 2, 3, 4)
              .mapToObj("{\"set\":{\"x\":%d}}\n"::formatted)
              .collect(joining()));
      logs.put("k" + process + ".jsonl", "{\"init\":{\"goal\":%d}}\n".formatted(7 + process % 3));
    }
    var checker = new Checker(Traces.read(RunSource.ofLogs("run", logs)));
    Question question =
        Question.adHoc(
            "for q in procs(\"k*\"): definitely (sum(p.x for p in procs(\"n*\")) + 1) // 2 % 50 =="
                + " q.goal");
    var work = new AtomicLong();
    CheckOptions plain = CheckOptions.DEFAULT.withCertify(false);
    CheckOptions options = plain.withWorkers(this::session).withSafePoint(work::incrementAndGet);
    savesOften = true;
    checker.check(question, plain); // So that both find the same indexes built.

    Verdict fresh = checker.check(question, options);
    long freshWork = work.getAndSet(0);
    Verdict resumed = checker.check(question, options);

    assertThat(resumed.withoutStats())
        .isEqualTo(fresh.withoutStats())
        .returns(Status.HELD, Verdict::status);
    assertThat(work).hasValueLessThan(freshWork);
    Question poorer = question.withBudget(40_000_000);
    assertThat(checker.check(poorer, options).withoutStats())
        .isEqualTo(checker.check(poorer, plain).withoutStats())
        .returns(Status.INCOMPLETE, Verdict::status);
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
      public void passed(
          Supplier<SearchProgress> progress, Supplier<Optional<Checkpoint>> checkpoint) {
        if (savesOften) {
          suspend(checkpoint);
        }
      }

      @Override
      public void suspend(Supplier<Optional<Checkpoint>> checkpoint) {
        saved.put(task.fingerprint(), checkpoint.get().orElseThrow().state());
      }
    };
  }
}

package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Queries;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.RunResult;
import io.cutcheck.query.Suite;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RunSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchTest {
  private static final Suite SUITE =
      new Suite(List.of(Question.adHoc("possibly sum(m.credits for m in inflight) > 20")));

  @Test
  void resultsComeInOrderOnAnyNumberOfThreadsAndAFailureStopsNothing(@TempDir Path folder)
      throws IOException, InterruptedException {
    List<RunSource> runs = new ArrayList<>();
    for (int run = 0; run < 40; run++) {
      runs.add(
          RunSource.ofLogs("r" + run, RandomRuns.of(run, 4, run % 7 == 0 ? 20_000 : 10).logs()));
    }
    runs.set(5, RunSource.of(folder.resolve("gone")));
    runs.set(6, RunSource.ofLogs("broken", Map.of("a.jsonl", "{")));

    List<String> alone = heard(runs, SUITE, 1);
    assertThat(alone).hasSize(40).isEqualTo(heard(runs, SUITE, 8));
    assertThat(alone.get(5)).isEqualTo("gone failed");
    assertThat(alone.get(6)).contains("\"rejected\"");
    assertThat(alone.get(39)).startsWith("{\"run\":\"r39\"");
  }

  @Test
  void theQuestionsOfOneRunGetTheSameVerdictsAndProofsOnAnyNumberOfThreads()
      throws IOException, InterruptedException {
    for (int seed = 0; seed < 5; seed++) {
      RandomQueries queries = new RandomQueries(seed);
      Suite suite =
          new Suite(
              IntStream.range(0, 60)
                  .mapToObj(
                      i -> Question.of("q" + i, Queries.parse(queries.next())).withBudget(100_000))
                  .toList());
      List<RunSource> run = List.of(RunSource.ofLogs("r", RandomRuns.of(seed, 6, 400).logs()));
      assertThat(heard(run, suite, 8))
          .isEqualTo(heard(run, suite, 1))
          .singleElement()
          .asString()
          .contains("\"proof\"");
    }
  }

  /** Large sums of messages are kept from one question to the next, with their linear form. */
  @Test
  void questionsThatRunAtOnceMayShareOneSum() throws IOException, InterruptedException {
    Suite suite =
        new Suite(
            IntStream.range(0, 8)
                .mapToObj(
                    i ->
                        Question.of(
                            "q" + i,
                            Queries.parse("possibly count(true for m in inflight) > " + (5 + i))))
                .toList());
    List<RunSource> run = List.of(RunSource.ofLogs("r", RandomRuns.of(1, 8, 300_000).logs()));
    List<String> alone = heard(run, suite, 1);
    for (int repeat = 0; repeat < 5; repeat++) {
      assertThat(heard(run, suite, 8)).isEqualTo(alone);
    }
  }

  private static List<String> heard(List<RunSource> runs, Suite suite, int threads)
      throws IOException, InterruptedException {
    List<String> heard = new ArrayList<>();
    Batch.Listener listener =
        new Batch.Listener() {
          @Override
          public void working(String activity) {}

          @Override
          public void done(RunSource run, RunResult result) {
            heard.add((result instanceof Report report ? report.withoutStats() : result).toJson());
          }

          @Override
          public void failed(RunSource run, Throwable failure) {
            heard.add(run.name() + " failed");
          }
        };
    new Batch(suite, CheckOptions.DEFAULT.withProofs(true), Limits.DEFAULT, threads)
        .check(runs, listener);
    return heard;
  }
}

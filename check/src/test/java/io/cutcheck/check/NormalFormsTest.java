package io.cutcheck.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.normal.NormalForm;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.ground.Grounding;
import io.cutcheck.verify.join.JoinChecker;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.Restriction;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NormalFormsTest {
  private static final int RUNS = Integer.getInteger("runs", 8);

  @Test
  void bothKeepThePredicatesValueAtEveryCut() throws IOException {
    List<String> queries = queries();
    Seeds.inParallel(
        LongStream.range(0, RUNS), seed -> compare(RandomRuns.withHistory(seed, 3, 10), queries));
  }

  @Test
  void aTrueInAConditionTooLongToRebuildLeavesTheOthersInPlace() {
    String condition = "true" + " and p.x > 0".repeat(200);
    String query =
        "possibly any(count(%s for k in p.log) < len(p.log) for p in procs)".formatted(condition);
    LongStream.range(0, RUNS)
        .forEach(seed -> compare(RandomRuns.withHistory(seed, 3, 10), List.of(query)));
  }

  static void compare(RandomRun logs, List<String> queries) {
    Trace trace = logs.trace();
    BruteForce truth = new BruteForce(trace);
    Checker checker = new Checker(trace);
    Run run = new Run(trace);
    JoinChecker tables = new JoinChecker(run);
    for (String text : queries) {
      Query query = Queries.parse(text);
      Query normal = query.asking(query.modality(), NormalForm.of(query.predicate()));
      GroundTerm term =
          Grounding.of(
              query.predicate(),
              false,
              tables.clocks().order(ClockSkew.UNBOUNDED),
              tables.columns(),
              Meter.unlimited());
      for (int[] cut : truth.cuts()) {
        boolean ofChecker = Restriction.of(term, run, cut, cut, Meter.unlimited()).min() == 1;
        assertThat(List.of(truth.isTrue(normal, cut), ofChecker))
            .as("%s on %s", text, logs)
            .containsOnly(truth.isTrue(query, cut));
      }
      Verdict verdict = checker.check(Question.adHoc(text), CheckOptions.DEFAULT);
      assertThat(verdict.status()).as("%s on %s", text, logs).isEqualTo(truth.status(query));
      assertThat(Certification.in(verdict)).as(text).contains("confirmed in full");
    }
  }

  private static List<String> queries() throws IOException {
    try (InputStream in = NormalFormsTest.class.getResourceAsStream("/normal-forms.txt")) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .flatMap(
              line ->
                  Stream.of("==", "!=", "<", "<=", ">", ">=").map(it -> line.replace("REL", it)))
          .flatMap(
              line -> Stream.of("-1", "0", "1", "2").map(it -> "possibly " + line.replace("N", it)))
          .toList();
    }
  }
}

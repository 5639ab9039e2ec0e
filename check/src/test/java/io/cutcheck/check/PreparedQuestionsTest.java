package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.PreparedForms;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.RandomHistoryQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A verdict, its steps included, owes nothing to the runs and questions that came before it. */
class PreparedQuestionsTest {
  private static final CheckOptions OPTIONS =
      CheckOptions.DEFAULT.withProofs(true).withBudget(100_000);

  @Test
  void aSuiteThatHasSeenOtherRunsAnswersAsANewOne() {
    Seeds.fresh(4, PreparedQuestionsTest::compareWithNewSuites);
  }

  private static void compareWithNewSuites(long seed) {
    var random = new RandomHistoryQueries(seed);
    var suite = new ArrayList<Question>();
    for (int i = 0; i < 25; i++) {
      suite.add(Question.adHoc(i % 5 == 0 ? random.peak() : random.next()).withSkew(random.skew()));
    }
    for (int run = 0; run < 6; run++) {
      Trace trace = RandomRuns.withHistory(seed + run).trace();
      var shared = new Checker(trace);
      Collections.shuffle(suite, new Random(seed + run));
      for (Question question : suite) {
        assertThat(answer(shared, question))
            .as("seed %d, run %d", seed, run)
            .isEqualTo(answer(new Checker(trace), parsedAgain(question)));
      }
    }
  }

  @Test
  void whatOneRunLacksIsStillReadInTheNext() throws Exception {
    String table = "[q]\nunset = { y = 0 }\nquery = 'possibly any(p.x + p.y > 1 for p in procs)'";
    Question question = Suite.parse(table).questions().getFirst();
    for (String more : List.of("", ",\"y\":1", "", ",\"y\":1")) {
      String log = "{\"set\":{\"x\":1" + more + "}}";
      var checker = new Checker(new RandomRun("one event", Map.of("a.jsonl", log)).trace());

      assertThat(checker.check(question, OPTIONS).status())
          .isEqualTo(more.isEmpty() ? Status.NEVER_HELD : Status.HELD);
    }
  }

  @Test
  void aFormIsWorkedOutOnceAndOnlyTheLatestAreKept() {
    Query peak = Queries.parse("highest sum(p.x for p in procs)");
    var calls = new AtomicInteger();
    PreparedForms.Form<Integer> form = _ -> calls.incrementAndGet();

    assertThat(peak.prepared().get(form, peak.passing(0).predicate())).isOne();
    assertThat(peak.passing(0).prepared().get(form, peak.passing(0).predicate())).isOne();
    for (int threshold = 1; threshold < 100; threshold++) {
      peak.prepared().get(form, peak.passing(threshold).predicate());
    }
    assertThat(peak.prepared().get(form, peak.passing(0).predicate())).isEqualTo(101);
  }

  private static Question parsedAgain(Question question) {
    return question.withQuery(Queries.parse(question.query().text()));
  }

  private static String answer(Checker checker, Question question) {
    Verdict verdict = checker.check(question, OPTIONS);
    var steps = new HashMap<>(verdict.stats());
    steps.keySet().removeIf(key -> key.endsWith("millis"));
    return verdict.withStats(steps).toJson();
  }
}

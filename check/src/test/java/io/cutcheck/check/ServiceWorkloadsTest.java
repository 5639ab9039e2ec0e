package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.generate.Shape;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The generator's lock services and stores, at a size at which only the fast methods can answer.
 */
class ServiceWorkloadsTest {
  @ParameterizedTest
  @EnumSource(from = "ORDERED")
  void eachGetsItsKnownTruthWithNoBudget(Shape shape) throws Exception {
    Set<Boolean> truths = new HashSet<>();
    for (int seed = 0; seed < 6; seed++) {
      Recipe size = shape == Shape.PIGEONS ? Recipe.of(seed, 5, 40) : Recipe.of(seed, 24, 12_000);
      GeneratedRun run = Generator.generate(size.service(shape, seed % 3 == 0 ? 4 : 100, seed > 1));
      Checker checker = new Checker(Traces.read(RunSource.ofFiles("run", run.logs())));
      List<Question> questions = Suite.parse(run.suite()).questions();
      for (int at = 0; at < questions.size(); at++) {
        Verdict verdict = checker.check(questions.get(at).withBudget(0), CheckOptions.DEFAULT);
        assertThat(verdict.status())
            .as("%s of %s", verdict.name(), run.recipe())
            .isEqualTo(run.queries().get(at).truth());
        assertThat(Certification.in(verdict))
            .as("%s of %s", verdict.name(), run.recipe())
            .contains("confirmed in full");
      }
      run.queries().forEach(query -> truths.add(query.held()));
    }
    assertThat(truths).contains(true);
  }

  /** Thousands of bindings are false at the full cut. */
  @Test
  void aForOverEveryRequestIsDecidedByOneJoin() throws Exception {
    Checker checker = checkerOf(Recipe.of(1, 24, 12_000).service(Shape.PRIMARY, 100, false));
    String query =
        "for r in sent if r.kind == \"ok\": definitely any(a.op == r.op and a.kind == \"ok\" for a"
            + " in inflight)";
    Verdict verdict = checker.check(Question.adHoc(query).withBudget(0), CheckOptions.DEFAULT);
    assertThat(verdict.outcome()).isEqualTo(new Outcome.Held("each+join", Outcome.Witness.NONE));
    assertThat(Certification.in(verdict)).contains("confirmed in full");
  }

  /** A client that waits does so for a lock that has a holder, who is never itself. */
  @ParameterizedTest
  @CsvSource({"p.holder[p.waits[t]], NEVER_HELD", "t, HELD"})
  void aMissingPathIsDecidedWithoutVisitingCuts(String end, Status truth) throws Exception {
    String query =
        "possibly any(not reaches(t, %s, ((u, q.waits[u]) for q in procs for u in q.waits), ((k, q.holder[k]) for q in procs for k in q.holder)) for p in procs for t in p.waits)"
            .formatted(end);
    Verdict verdict =
        checkerOf(Recipe.of(1, 24, 12_000).service(Shape.ORDERED, 100, false))
            .check(Question.adHoc(query).withBudget(0), CheckOptions.DEFAULT);
    assertThat(verdict.status()).isEqualTo(truth);
    assertThat(Certification.in(verdict)).contains("confirmed in full");
  }

  /** Listed one by one, these edges would be over a hundred million. */
  @ParameterizedTest
  @CsvSource({
    "commit, begin, inf, NEVER_HELD",
    "commit, begin, 500, NEVER_HELD",
    "begin, commit, inf, HELD"
  })
  void edgesThatOnlyBeforeTiesTakeLinearTime(String first, String second, String skew, Status truth)
      throws Exception {
    String query =
        "possibly cycle((a.txn, b.txn) for a in events if label(a) == \"%s\" for b in events if label(b) == \"%s\" and before(a, b))"
            .formatted(first, second);
    Verdict verdict =
        checkerOf(Recipe.of(1, 24, 48_000).service(Shape.TRANSACTIONS, 100, false))
            .check(
                Question.adHoc(query).withSkew(ClockSkew.parse(skew)).withBudget(0),
                CheckOptions.DEFAULT);
    assertThat(verdict.status()).isEqualTo(truth);
    assertThat(Certification.in(verdict)).contains("confirmed in full");
  }

  private static Checker checkerOf(Recipe recipe) throws Exception {
    return new Checker(Traces.read(RunSource.ofFiles("run", Generator.generate(recipe).logs())));
  }

  @Test
  void tooManyPigeonsEndAsIncomplete() throws Exception {
    GeneratedRun run = Generator.generate(Recipe.of(1, 14, 210).service(Shape.PIGEONS, 1, false));
    Question question = Suite.parse(run.suite()).questions().getFirst().withBudget(1_000_000);
    Verdict verdict =
        new Checker(Traces.read(RunSource.ofFiles("run", run.logs())))
            .check(question, CheckOptions.DEFAULT);
    assertThat(verdict.outcome())
        .isInstanceOfSatisfying(
            Outcome.Incomplete.class,
            it -> assertThat(it.suggestedBudget()).isGreaterThan(1_000_000));
  }

  @ParameterizedTest
  @EnumSource(names = {"ORDERED", "TRANSACTIONS", "PRIMARY"})
  void oneBugHasOneKeyInAllItsRuns(Shape shape) throws Exception {
    Set<String> keys = new HashSet<>();
    for (int seed = 0; seed < 8; seed++) {
      GeneratedRun run =
          Generator.generate(Recipe.of(seed, 8 + seed, 3_000).service(shape, 10 + seed, true));
      new Checker(Traces.read(RunSource.ofFiles("run", run.logs())))
          .report("run", Suite.parse(run.suite()), CheckOptions.DEFAULT)
          .verdicts()
          .forEach(
              verdict ->
                  Reason.in(GraphFormsTest.throughJson(verdict))
                      .ifPresent(reason -> keys.add(reason.key())));
    }
    assertThat(keys).hasSize(1);
  }
}

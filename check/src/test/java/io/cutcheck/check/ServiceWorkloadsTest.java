package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.generate.Shape;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

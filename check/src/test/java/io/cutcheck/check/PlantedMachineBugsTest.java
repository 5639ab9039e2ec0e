package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Lists;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.PlantedBugs;
import io.cutcheck.testkit.RandomMachines;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Plants a bug at each branch and sum of the engine's loops and of its rewriting of statistics.
 * None may lead to a wrong answer.
 */
@Tag("long")
public class PlantedMachineBugsTest {
  private static final int TRIALS_A_BUG = Integer.getInteger("trials", 25);
  private static final String REFUSED = "refused";

  private record Example(
      String recipe,
      Trace trace,
      Question question,
      String truth,
      PlantedBugs.Trial<String> sound) {}

  /** Is loaded again, to see the instrumented engine. */
  public static final class Answers implements BiFunction<Trace, Question, String> {
    @Override
    public String apply(Trace trace, Question question) {
      try {
        Verdict verdict =
            new Checker(trace).decide(question, CheckOptions.DEFAULT.withCertify(true));
        return verdict.outcome() instanceof Outcome.Measured it
            ? "" + it.value()
            : verdict.status().word();
      } catch (Unconfirmed _) {
        return REFUSED;
      }
    }
  }

  private BiFunction<Trace, Question, String> answers;

  @Test
  @SuppressWarnings("unchecked")
  void theCheckerStopsEveryWrongAnswer() throws ReflectiveOperationException {
    var bugs = new PlantedBugs("io.cutcheck.detect.", true);
    answers = bugs.load(Answers.class, BiFunction.class, getClass().getClassLoader());
    List<Example> examples =
        Lists.flatMap(
            PlantedBugs.onTrialThreads(IntStream.range(0, 60).boxed().toList(), this::examples),
            it -> it);
    List<PlantedBugs.Site> sites = bugs.sites();
    Set<String> caught = ConcurrentHashMap.newKeySet();
    PlantedBugs.onTrialThreads(
        IntStream.range(0, sites.size())
            .filter(bug -> sites.get(bug).className().matches("loops\\..*|normal\\.Statistics.*"))
            .boxed()
            .toList(),
        bug -> {
          List<Example> reaching =
              new ArrayList<>(Lists.filter(examples, it -> it.sound.reached().get(bug)));
          Collections.shuffle(reaching, new Random(bug));
          for (Example it : reaching.subList(0, Math.min(reaching.size(), TRIALS_A_BUG))) {
            String answer =
                PlantedBugs.run(
                        bug,
                        4 * it.sound.passed() + 20_000,
                        () -> answers.apply(it.trace, it.question))
                    .result();
            assertThat(answer)
                .as(
                    "a bug in %s, on %s of %s",
                    sites.get(bug), it.question.query().text(), it.recipe)
                .isIn(null, it.truth, REFUSED, "incomplete");
            if (REFUSED.equals(answer)) {
              caught.add(sites.get(bug).className().replaceAll(".*\\.|\\$.*", ""));
            }
          }
          return bug;
        });
    assertThat(caught)
        .contains(
            "ValueCompiler",
            "NestedLoops",
            "LoopFolds",
            "MemberIndex",
            "LoggedMap",
            "VariableCursor",
            "DerivedScalar",
            "DerivedMap",
            "Deriver",
            "Statistics");
  }

  private List<Example> examples(int seed) {
    RandomRun run = RandomRuns.withHistory(seed);
    Trace trace = run.trace();
    return Lists.map(
        new RandomMachines(seed).suite(16).questions(),
        question -> {
          String truth = MachinesTest.truthOf(trace, question);
          var trial =
              PlantedBugs.run(
                  PlantedBugs.NONE, Long.MAX_VALUE, () -> answers.apply(trace, question));
          assertThat(trial.result())
              .as("%s on %s", question.query().text(), run.recipe())
              .isEqualTo(truth);
          return new Example(run.recipe(), trace, question, truth, trial);
        });
  }
}

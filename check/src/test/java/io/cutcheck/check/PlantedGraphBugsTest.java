package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.generate.Shape;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.PlantedBugs;
import io.cutcheck.testkit.RandomGraphQueries;
import io.cutcheck.testkit.RandomGraphRuns;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomServices;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Plants a bug at each branch of {@code detect.graph} and {@code detect.history} in turn.
 * Certifying must stop every wrong verdict.
 */
@Tag("long")
class PlantedGraphBugsTest {
  private static final int TRIALS_A_BUG = Integer.getInteger("trials", 40);

  private record Example(
      String recipe, Trace trace, Question question, Status truth, PlantedBugs.Trial<?> sound) {}

  private BiFunction<Trace, Question, Status> plain;
  private BiFunction<Trace, Question, Status> certified;

  @Test
  @SuppressWarnings("unchecked")
  void certifyingStopsEveryWrongVerdict() throws Exception {
    var bugs = new PlantedBugs("io.cutcheck.detect.", false);
    plain = bugs.load(PlantedBugsTest.Plain.class, BiFunction.class, getClass().getClassLoader());
    certified =
        bugs.load(PlantedBugsTest.Certified.class, BiFunction.class, getClass().getClassLoader());
    List<Example> examples =
        PlantedBugs.onTrialThreads(IntStream.range(0, 60).boxed().toList(), this::examples).stream()
            .flatMap(List::stream)
            .toList();
    List<PlantedBugs.Site> sites = bugs.sites();
    Set<String> caught = ConcurrentHashMap.newKeySet();
    PlantedBugs.onTrialThreads(
        IntStream.range(0, sites.size())
            .filter(bug -> sites.get(bug).packageName().matches("graph|history"))
            .boxed()
            .toList(),
        bug -> {
          List<Example> reaching =
              new ArrayList<>(examples.stream().filter(it -> it.sound.reached().get(bug)).toList());
          Collections.shuffle(reaching, new Random(bug));
          return reaching.stream()
              .limit(TRIALS_A_BUG)
              .filter(it -> isWrong(plain, it, bug))
              .findFirst()
              .map(
                  it -> {
                    assertThat(isWrong(certified, it, bug))
                        .as(
                            "a bug in %s, on %s of %s",
                            sites.get(bug), it.question.query().text(), it.recipe)
                        .isFalse();
                    return caught.add(sites.get(bug).className().replaceAll(".*[./]|\\$.*", ""));
                  });
        });
    assertThat(caught)
        .contains(
            "CycleFinder",
            "EdgeLinks",
            "EdgeList",
            "MissingPathFinder",
            "EachBindingSolver",
            "SomeScheduleFails",
            "EveryScheduleFails",
            "MarksInPast",
            "KeyHistories",
            "ScheduleHistories",
            "TimestampSolver",
            "OrderSearch",
            "ScheduleSearch",
            "RegisterMachine",
            "TextMachine",
            "QueueMachine",
            "ModelCompiler");
  }

  /** Only wait-die has many edges at one node that end in another order than they began. */
  private List<Example> examples(int seed) {
    List<Example> examples = new ArrayList<>();
    RandomRun run = RandomGraphRuns.small(seed);
    Trace trace = run.trace();
    Stream.generate(new RandomGraphQueries(seed)::next)
        .limit(12)
        .forEach(
            question ->
                examples.add(
                    example(
                        run.recipe(),
                        trace,
                        question,
                        new BruteForce(trace, question).status(question.query()))));
    RandomRun calls = RandomServices.run(seed, 3, 11);
    Trace history = calls.trace();
    Stream.generate(new RandomServices(~seed)::next)
        .limit(10)
        .forEach(
            question ->
                examples.add(
                    example(
                        calls.recipe(),
                        history,
                        question,
                        new BruteForce(history, question).status(question.query()))));
    GeneratedRun service =
        Generator.generate(
            Recipe.of(seed, 10, 500)
                .service(seed % 3 > 0 ? Shape.WAIT_DIE : Shape.PRIMARY, 4, seed % 4 > 0));
    try {
      Trace logs = Traces.read(RunSource.ofFiles("run", service.logs()));
      service
          .queries()
          .forEach(
              query ->
                  examples.add(
                      example(
                          service.recipe().toString(),
                          logs,
                          Question.adHoc(query.query())
                              .withSkew(
                                  ClockSkew.parse(
                                      query.skew().isPresent()
                                          ? "" + query.skew().getAsInt()
                                          : "inf")),
                          query.truth())));
    } catch (IOException | RejectedRun e) {
      throw new AssertionError(e);
    }
    return examples;
  }

  /** Both copies are run, so that no class is first initialised while a bug is planted. */
  private Example example(String recipe, Trace trace, Question question, Status truth) {
    var trial =
        PlantedBugs.run(
            PlantedBugs.NONE,
            Long.MAX_VALUE,
            () -> List.of(plain.apply(trace, question), certified.apply(trace, question)));
    assertThat(trial.result()).as("%s on %s", question.query().text(), recipe).containsOnly(truth);
    return new Example(recipe, trace, question, truth, trial);
  }

  /** A failure of any kind is no verdict, and so is not a wrong one. */
  private static boolean isWrong(
      BiFunction<Trace, Question, Status> checker, Example example, int bug) {
    Status status =
        PlantedBugs.run(
                bug,
                4 * example.sound.passed() + 20_000,
                () -> checker.apply(example.trace, example.question))
            .result();
    return status != null && status != Status.INCOMPLETE && status != example.truth;
  }
}

package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.PlantedBugs;
import io.cutcheck.testkit.QueryClass;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Plants a bug at each branch of detection in turn. Brute force only keeps the score: certifying
 * must stop every wrong verdict without it.
 */
@Tag("long")
class PlantedBugsTest {
  private static final int RUNS = 150;
  private static final int TRIALS_A_BUG = Integer.getInteger("trials", 120);

  /** No right answer here passes this many sites. */
  private static final int MOST_SITES = 600_000;

  private record Example(
      RandomRun run, Trace trace, Question question, Status truth, BitSet reached) {}

  /** Runs in the copy that has the bugs. */
  public static final class Plain implements BiFunction<Trace, Question, Status> {
    public Plain() {}

    @Override
    public Status apply(Trace trace, Question question) {
      return new Checker(trace).check(question, CheckOptions.DEFAULT.withCertify(false)).status();
    }
  }

  public static final class Certified implements BiFunction<Trace, Question, Status> {
    public Certified() {}

    @Override
    public Status apply(Trace trace, Question question) {
      return new Checker(trace).check(question, CheckOptions.DEFAULT).status();
    }
  }

  @Test
  @SuppressWarnings("unchecked")
  void certifyingStopsEveryWrongVerdict() throws Exception {
    var bugs = new PlantedBugs("io.cutcheck.detect.", false);
    BiFunction<Trace, Question, Status> plain =
        bugs.load(Plain.class, BiFunction.class, getClass().getClassLoader());
    BiFunction<Trace, Question, Status> certified =
        bugs.load(Certified.class, BiFunction.class, getClass().getClassLoader());
    List<Example> examples =
        new ArrayList<>(
            PlantedBugs.onTrialThreads(
                    IntStream.range(0, RUNS).boxed().toList(),
                    seed -> examples(seed, plain, certified))
                .stream()
                .flatMap(List::stream)
                .toList());
    Collections.shuffle(examples, new Random(0));
    List<PlantedBugs.Site> sites = bugs.sites();
    Map<String, Integer> caught = new ConcurrentSkipListMap<>();
    PlantedBugs.onTrialThreads(
        IntStream.range(0, sites.size()).boxed().toList(),
        bug ->
            IntStream.range(0, examples.size())
                .mapToObj(i -> examples.get((i + 101 * bug) % examples.size()))
                .filter(it -> it.reached().get(bug))
                .limit(TRIALS_A_BUG)
                .filter(it -> wrongVerdict(plain, it, bug).isPresent())
                .findFirst()
                .map(
                    it -> {
                      assertThat(wrongVerdict(certified, it, bug))
                          .as(
                              "a bug in %s, on %s of %s",
                              sites.get(bug), it.question().query().text(), it.run())
                          .isEmpty();
                      return caught.merge(sites.get(bug).packageName(), 1, Integer::sum);
                    }));
    System.out.println(
        "of " + sites.size() + " bugs, these gave a wrong verdict and were caught: " + caught);
    assertThat(caught)
        .containsKeys(
            "bind",
            "induction",
            "rules",
            "linear",
            "closure",
            "interval",
            "order",
            "search",
            "sum");
  }

  private static List<Example> examples(
      int seed,
      BiFunction<Trace, Question, Status> plain,
      BiFunction<Trace, Question, Status> certified) {
    RandomRun run = RandomRuns.tiny(seed);
    Trace trace = run.trace();
    BruteForce truth = new BruteForce(trace);
    RandomQueries queries = new RandomQueries(seed);
    List<String> texts =
        new ArrayList<>(
            trace.processNames().size() < 3 ? List.of() : ThresholdQueries.at(seed % 8));
    for (QueryClass kind : QueryClass.values()) {
      texts.addAll(List.of(queries.next(kind), queries.next()));
    }
    List<Example> examples = new ArrayList<>();
    for (String text : texts) {
      Question question = Question.adHoc(text);
      Status status = truth.status(question.query());
      // Both copies are run, so that no class is first initialised while a bug is planted.
      var trial =
          PlantedBugs.run(
              PlantedBugs.NONE,
              Long.MAX_VALUE,
              () -> List.of(plain.apply(trace, question), certified.apply(trace, question)));
      assertThat(trial.result()).as("%s on %s", text, run).containsOnly(status);
      examples.add(new Example(run, trace, question, status, trial.reached()));
    }
    return examples;
  }

  /** A failure of any kind is no verdict, and so is not a wrong one. */
  private static Optional<Status> wrongVerdict(
      BiFunction<Trace, Question, Status> checker, Example example, int bug) {
    return Optional.ofNullable(
            PlantedBugs.run(
                    bug, MOST_SITES, () -> checker.apply(example.trace(), example.question()))
                .result())
        .filter(status -> status.isDecided() && status != example.truth());
  }
}

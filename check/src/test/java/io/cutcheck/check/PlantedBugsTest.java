package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.testkit.BruteForce;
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
import java.util.TreeMap;
import java.util.function.BiFunction;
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

  private record Trial(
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
  void certifyingStopsEveryWrongVerdict() throws Exception {
    PlantedBugs copy = new PlantedBugs();
    var plain = load(copy, Plain.class);
    var certified = load(copy, Certified.class);
    List<Trial> trials = trials(certified);
    Map<String, Integer> caught = new TreeMap<>();
    int branches = copy.branches.size();
    for (int branch = 0; branch < branches; branch++) {
      int bug = branch;
      Collections.rotate(trials, 101);
      for (Trial trial :
          trials.stream().filter(it -> it.reached().get(bug)).limit(TRIALS_A_BUG).toList()) {
        if (wrongVerdict(plain, trial, bug).isPresent()) {
          String where = copy.branches.get(bug);
          assertThat(wrongVerdict(certified, trial, bug))
              .as("a bug in %s, on %s of %s", where, trial.question().query().text(), trial.run())
              .isEmpty();
          caught.merge(where.split("\\.")[0], 1, Integer::sum);
          break;
        }
      }
    }
    System.out.println(
        "of " + branches + " bugs, these gave a wrong verdict and were caught: " + caught);
    assertThat(caught)
        .containsKeys(
            "bind",
            "induction",
            "rules",
            "linear",
            "pair",
            "closure",
            "interval",
            "order",
            "search",
            "sum");
  }

  private static List<Trial> trials(BiFunction<Trace, Question, Status> certified) {
    List<Trial> trials = new ArrayList<>();
    for (int seed = 0; seed < RUNS; seed++) {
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
      for (String text : texts) {
        Question question = Question.adHoc(text);
        BitSet reached = PlantedBugs.plant(PlantedBugs.NONE);
        certified.apply(trace, question);
        trials.add(new Trial(run, trace, question, truth.status(question.query()), reached));
      }
    }
    Collections.shuffle(trials, new Random(0));
    return trials;
  }

  /** A failure of any kind is no verdict, and so is not a wrong one. */
  private static Optional<Status> wrongVerdict(
      BiFunction<Trace, Question, Status> checker, Trial trial, int bug) {
    PlantedBugs.plant(bug);
    try {
      return Optional.of(checker.apply(trial.trace(), trial.question()))
          .filter(status -> status.isDecided() && status != trial.truth());
    } catch (RuntimeException | AssertionError | VirtualMachineError _) {
      return Optional.empty();
    }
  }

  @SuppressWarnings("unchecked")
  private static BiFunction<Trace, Question, Status> load(PlantedBugs copy, Class<?> type)
      throws ReflectiveOperationException {
    return (BiFunction<Trace, Question, Status>)
        copy.loadClass(type.getName()).getConstructor().newInstance();
  }
}

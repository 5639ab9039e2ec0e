package io.cutcheck.verify.solved;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.testkit.PlantedBugs;
import io.cutcheck.testkit.PlantedBugs.Site;
import io.cutcheck.testkit.PlantedBugs.Trial;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Whole claims never show the checker a solver that lies, or over 64 members. The tests of its
 * parts do, so this plants bugs under those. {@code target/part-bugs.txt} lists what became of
 * each.
 */
@Tag("long")
class SolvedPartsBugsTest {
  private static final String CHECKER = "io.cutcheck.verify.";
  private static final List<String> CLASSES =
      List.of(
          "BoundReplay",
          "UnitPropagation",
          "PairProbes",
          "Gates",
          "FirstCases",
          "WeightedLiterals",
          "SlidingCondition",
          "SlidingTerm",
          "SlidingLeaf",
          "OpenPart",
          "Rises",
          "StateRanges",
          "CaseOrder",
          "DisjointStretches",
          "CliqueBound",
          "Bits");

  private enum Fate {
    FAILS_A_TEST,
    NEVER_ENDS,
    NO_HARM_SEEN,
    NOT_REACHED
  }

  private record Result(Site site, Fate fate) {}

  /** Is loaded again, to see the instrumented checker. The cheapest come first. */
  public static final class PartTests implements IntFunction<Boolean> {
    private static final int OF_THE_SOLVER = 14;

    private final Map<Integer, SlidingWindowTest.Sample> samples = new ConcurrentHashMap<>();

    /** For more samples of the sweep, give {@code -Druns=24}. */
    private static int count() {
      return OF_THE_SOLVER + Integer.getInteger("runs", 1) * testsOfASample();
    }

    private static int testsOfASample() {
      return 1 + SlidingWindowTest.QUERIES.size();
    }

    @Override
    public Boolean apply(int number) {
      var forged = new ForgedInferencesTest();
      switch (number) {
        case 0 -> forged.theTrueProofShowsTheOptimumAndNoLess();
        case 1 -> forged.aDemandShowsNothingAboutLess();
        case 2 -> forged.aCliqueNeedsEachPair();
        case 3 -> forged.aPlaceMustBeOneOfTheObjective();
        case 4 -> forged.noWeightIsTakenTwice();
        case 5 -> forged.aWeightIsPositiveAndAGroupHasMembers();
        case 6 -> forged.aRelaxationSpendsNoMoreThanItsCoreHas();
        case 7 -> forged.aCountIsForcedOnlyByEnoughFalseMembers();
        case 8 -> new GatesTest().firstCasesDropNoMemberWhereTheirRoomEnds();
        case 9 -> GatesTest.onRandomCircuits(150);
        case 10 -> new PairProbesTest().bothProbersClaimOnlyWhatFollows(64);
        case 11 -> new PairProbesTest().bothProbersClaimOnlyWhatFollows(65);
        case 12 -> new PairProbesTest().bothProbersClaimOnlyWhatFollows(513);
        case 13 -> BoundReplayTest.onRandomInstances(100);
        default -> sweep(number - OF_THE_SOLVER);
      }
      return true;
    }

    private void sweep(int number) {
      SlidingWindowTest.Sample sample =
          samples.computeIfAbsent(number / testsOfASample(), SlidingWindowTest.Sample::of);
      if (number % testsOfASample() == 0) {
        SlidingWindowTest.orderCases(sample);
      } else {
        SlidingWindowTest.sweep(
            sample, SlidingWindowTest.QUERIES.get(number % testsOfASample() - 1));
      }
    }
  }

  private IntFunction<Boolean> tests;

  @Test
  @SuppressWarnings("unchecked")
  void theTestsOfThePartsCatchBugsInEach() throws Exception {
    var bugs = new PlantedBugs(CHECKER, true);
    tests = bugs.load(PartTests.class, IntFunction.class, getClass().getClassLoader());
    // The first pass initialises the classes, whose sites would otherwise count for some test.
    soundTrials();
    List<Trial<Boolean>> sound = soundTrials();
    assertThat(sound).extracting(Trial::result).containsOnly(true);
    List<Site> sites = bugs.sites();
    List<Result> results =
        PlantedBugs.onTrialThreads(
            IntStream.range(0, sites.size())
                .filter(it -> CLASSES.contains(nameOf(sites.get(it))))
                .boxed()
                .toList(),
            bug -> new Result(sites.get(bug), fateOf(bug, sound)));
    Files.write(
        Path.of("target/part-bugs.txt"),
        results.stream().map(it -> it.fate + " " + it.site).sorted().toList());
    assertThat(results)
        .filteredOn(it -> it.fate == Fate.FAILS_A_TEST)
        .hasSizeGreaterThan(results.size() / 2)
        .extracting(it -> nameOf(it.site))
        .containsAll(CLASSES);
  }

  private static String nameOf(Site site) {
    return site.className().replaceAll("^solved\\.|\\$.*", "");
  }

  private List<Trial<Boolean>> soundTrials() {
    return PlantedBugs.onTrialThreads(
        IntStream.range(0, PartTests.count()).boxed().toList(),
        number -> PlantedBugs.run(PlantedBugs.NONE, Long.MAX_VALUE, () -> tests.apply(number)));
  }

  private Fate fateOf(int bug, List<Trial<Boolean>> sound) {
    Fate fate = Fate.NOT_REACHED;
    for (int at = 0; at < sound.size(); at++) {
      int number = at;
      if (sound.get(at).reached().get(bug)) {
        Trial<Boolean> trial =
            PlantedBugs.run(bug, 3 * sound.get(at).passed() + 20_000, () -> tests.apply(number));
        if (trial.result() == null) {
          return trial.wasStopped() ? Fate.NEVER_ENDS : Fate.FAILS_A_TEST;
        }
        fate = Fate.NO_HARM_SEEN;
      }
    }
    return fate;
  }
}

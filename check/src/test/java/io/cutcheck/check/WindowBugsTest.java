package io.cutcheck.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.testkit.PlantedBugs;
import io.cutcheck.testkit.PlantedBugs.Site;
import io.cutcheck.testkit.PlantedBugs.Trial;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Plants a bug at each site of the checker's tiling, encoding and replay, and sees whether the
 * claims of {@link WindowsTest} show it. {@code target/window-bugs.txt} lists what became of each.
 */
@Tag("long")
class WindowBugsTest {
  private static final int RUNS = Integer.getInteger("runs", 12);
  private static final long EFFORT = Long.getLong("effort", 20_000_000);
  private static final List<String> CLASSES =
      List.of(
          "Tiling",
          "SlidingCondition",
          "SlidingTerm",
          "SlidingLeaf",
          "OpenPart",
          "Rises",
          "CaseOrder",
          "CliqueBound",
          "PureEvents",
          "WindowCheck",
          "WindowEvents",
          "TermEncoding",
          "Gates",
          "FirstCases",
          "PairProbes",
          "WeightedLiterals",
          "BoundReplay",
          "UnitPropagation");

  private enum Fate {
    CONFIRMS_A_FALSE_CLAIM,
    SPOILS_A_FINDING,
    NEVER_ENDS,
    NO_HARM_SEEN,
    NOT_REACHED
  }

  private static final List<Fate> CAUGHT =
      List.of(Fate.CONFIRMS_A_FALSE_CLAIM, Fate.SPOILS_A_FINDING);

  private record Probe(Claim claim, Trial<String> sound) {}

  private record Result(Site site, Fate fate) {}

  private Function<Claim, String> judge;

  @Test
  @SuppressWarnings("unchecked")
  void theClaimsCatchBugsInEachPart() throws Exception {
    var bugs = new PlantedBugs(FalseClaimsTest.CHECKER, true);
    judge = bugs.load(Claim.Judge.class, Function.class, getClass().getClassLoader());
    List<Claim> claims =
        LongStream.range(0, RUNS).mapToObj(WindowClaims::of).flatMap(List::stream).toList();
    // The first pass initialises the classes, whose sites would otherwise count for some claim.
    probes(claims);
    List<Probe> probes = probes(claims);
    List<Site> sites = bugs.sites();
    List<Result> results =
        PlantedBugs.onTrialThreads(
            IntStream.range(0, sites.size())
                .filter(it -> sites.get(it).className().startsWith("solved."))
                .boxed()
                .toList(),
            bug -> new Result(sites.get(bug), fateOf(bug, probes)));
    Files.write(
        Path.of("target/window-bugs.txt"),
        results.stream().map(it -> it.fate + " " + it.site).sorted().toList());
    for (String name : CLASSES) {
      Map<Fate, Long> counts =
          results.stream()
              .filter(it -> it.site.className().contains(name))
              .collect(groupingBy(Result::fate, TreeMap::new, counting()));
      System.out.println(name + ": " + counts);
      assertThat(counts.keySet()).as(name).containsAnyElementsOf(CAUGHT);
    }
    assertThat(results)
        .filteredOn(it -> CAUGHT.contains(it.fate))
        .hasSizeGreaterThan(results.size() / 2);
  }

  private List<Probe> probes(List<Claim> claims) {
    return PlantedBugs.onTrialThreads(
            claims,
            it ->
                new Probe(
                    it, PlantedBugs.run(PlantedBugs.NONE, Long.MAX_VALUE, () -> judge.apply(it))))
        .stream()
        .sorted(Comparator.comparingLong(it -> it.sound.passed()))
        .toList();
  }

  /** The cheapest claims come first. A call that is stopped for being slow shows nothing. */
  private Fate fateOf(int bug, List<Probe> probes) {
    Fate fate = Fate.NOT_REACHED;
    long spent = 0;
    for (int at = 0; at < probes.size() && spent < EFFORT; at++) {
      Probe probe = probes.get(at);
      if (!probe.sound.reached().get(bug)) {
        continue;
      }
      Trial<String> trial =
          PlantedBugs.run(bug, 10 * probe.sound.passed() + 20_000, () -> judge.apply(probe.claim));
      spent += trial.passed() + 2_000;
      if (!trial.wasStopped() && !probe.sound.result().equals(trial.result())) {
        return !probe.claim.isTrue() && "IN_FULL".equals(trial.result())
            ? Fate.CONFIRMS_A_FALSE_CLAIM
            : Fate.SPOILS_A_FINDING;
      }
      fate = trial.wasStopped() || fate == Fate.NEVER_ENDS ? Fate.NEVER_ENDS : Fate.NO_HARM_SEEN;
    }
    return fate;
  }
}

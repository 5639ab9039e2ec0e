package io.cutcheck.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.PlantedBugs.Site;
import io.cutcheck.check.PlantedBugs.Trial;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Plants a bug at each site of the checker in turn, and sees whether {@link FalseClaimsTest} would
 * catch it. A bug that it would miss is then tried on fresh claims, and has <em>escaped</em> if it
 * confirms a false one. {@code target/checker-bugs.txt} lists what became of each.
 */
@Tag("long")
class CheckerBugsTest {
  private static final int FRESH_ROUNDS = Integer.getInteger("fresh", 8);
  private static final int FIRST_FRESH_ROUND = Integer.getInteger("seed", 1_000);
  private static final String CLASSES = System.getProperty("classes", ".*");

  /** How many sites the calls for one bug may pass in one search for a claim that shows it. */
  private static final long EFFORT = Long.getLong("effort", 4_000_000);

  private enum Fate {
    CONFIRMS_A_FALSE_CLAIM,
    FAILS_OTHERWISE,
    NO_HARM_SEEN,
    NOT_REACHED,
    ESCAPED
  }

  private record Result(Site site, Fate fate, Optional<Probe> shownBy) {}

  /** A claim before one copy of the checker, and what that did without a bug. */
  private record Probe(
      Claim claim, String copy, Function<Claim, String> judge, BitSet reached, long passed) {
    Trial<String> with(int bug) {
      return PlantedBugs.run(bug, 10 * passed + 20_000, () -> judge.apply(claim));
    }
  }

  private final PlantedBugs bugs = new PlantedBugs(FalseClaimsTest.CHECKER, true);
  private final Map<String, Function<Claim, String>> judges = new TreeMap<>();
  private List<Probe> committed;
  private List<Probe> fresh;

  @Test
  @SuppressWarnings("unchecked")
  void theCommittedClaimsCatchTheBugsThatConfirmFalseOnes(@TempDir Path scratch) throws Exception {
    judges.put(
        "as it is", bugs.load(Claim.Judge.class, Function.class, getClass().getClassLoader()));
    judges.put(
        "lowered",
        bugs.load(Claim.Judge.class, Function.class, LoweredThresholds.compileInto(scratch)));
    committed = probes(ClaimCorpus.committed(scratch));
    fresh =
        probes(
            ClaimCorpus.ofRounds(
                IntStream.range(FIRST_FRESH_ROUND, FIRST_FRESH_ROUND + FRESH_ROUNDS), scratch));
    List<Site> sites = bugs.sites();
    List<Result> results =
        PlantedBugs.onTrialThreads(
            IntStream.range(0, sites.size())
                .filter(bug -> sites.get(bug).className().matches(CLASSES))
                .boxed()
                .toList(),
            bug -> fateOf(bug, sites.get(bug)));
    Files.write(
        Path.of("target/checker-bugs.txt"),
        results.stream().map(CheckerBugsTest::describe).sorted().toList());
    Map<Fate, Long> counts =
        results.stream().collect(groupingBy(Result::fate, TreeMap::new, counting()));
    System.out.printf("%d claims, %d bugs: %s%n", committed.size() / 2, results.size(), counts);
    assertThat(
            results.stream().filter(it -> it.fate == Fate.ESCAPED).map(CheckerBugsTest::describe))
        .as("bugs that only fresh claims show; commit their rounds, or add queries to EdgeQueries")
        .hasSizeLessThan((int) (counts.get(Fate.CONFIRMS_A_FALSE_CLAIM) / 50));
    assertThat(counts.getOrDefault(Fate.NOT_REACHED, 0L)).isLessThan(results.size() / 5);
  }

  private List<Probe> probes(List<Claim> claims) {
    List<Probe> probes = new ArrayList<>();
    judges.forEach(
        (copy, judge) ->
            probes.addAll(
                PlantedBugs.onTrialThreads(
                    claims,
                    claim -> {
                      var trial =
                          PlantedBugs.run(
                              PlantedBugs.NONE, Long.MAX_VALUE, () -> judge.apply(claim));
                      assertThat(claim.isMisjudgedAs(trial.result()))
                          .as("%s, with no bug, %s", claim, copy)
                          .isFalse();
                      return new Probe(claim, copy, judge, trial.reached(), trial.passed());
                    })));
    return probes;
  }

  private Result fateOf(int bug, Site site) {
    List<Probe> reaching = reaching(bug, committed);
    Optional<Result> caught = search(bug, site, reaching, EFFORT);
    if (caught.isPresent()) {
      return caught.get();
    }
    List<Probe> falseAndFresh =
        reaching(bug, fresh).stream().filter(it -> !it.claim.isTrue()).toList();
    return search(bug, site, falseAndFresh, EFFORT)
        .filter(it -> it.fate == Fate.CONFIRMS_A_FALSE_CLAIM)
        .map(
            it ->
                search(bug, site, reaching, Long.MAX_VALUE)
                    .orElse(new Result(site, Fate.ESCAPED, it.shownBy)))
        .orElse(
            new Result(
                site, reaching.isEmpty() ? Fate.NOT_REACHED : Fate.NO_HARM_SEEN, Optional.empty()));
  }

  /** In a random order that favours the cheap ones. */
  private static List<Probe> reaching(int bug, List<Probe> all) {
    var random = new Random(bug);
    Map<Double, Probe> ordered = new TreeMap<>();
    all.stream()
        .filter(it -> it.reached.get(bug))
        .forEach(it -> ordered.put(random.nextDouble() * Math.sqrt(it.passed), it));
    return List.copyOf(ordered.values());
  }

  /** The first way in which the bug shows. A call that is stopped for being slow shows nothing. */
  private static Optional<Result> search(int bug, Site site, List<Probe> probes, long effort) {
    long spent = 0;
    for (int i = 0; i < probes.size() && spent < effort; i++) {
      Probe probe = probes.get(i);
      Trial<String> trial = probe.with(bug);
      spent += trial.passed() + 2_000;
      if (!trial.wasStopped() && probe.claim.isMisjudgedAs(trial.result())) {
        boolean confirms = "IN_FULL".equals(trial.result());
        return Optional.of(
            new Result(
                site,
                confirms ? Fate.CONFIRMS_A_FALSE_CLAIM : Fate.FAILS_OTHERWISE,
                Optional.of(probe)));
      }
    }
    return Optional.empty();
  }

  private static String describe(Result result) {
    return result.fate
        + " "
        + result.site
        + result.shownBy.map(it -> ": " + it.claim + ", " + it.copy).orElse("");
  }
}

package io.cutcheck.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.testkit.PlantedBugs;
import io.cutcheck.testkit.PlantedBugs.Site;
import io.cutcheck.testkit.PlantedBugs.Trial;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Plants a bug at each site of the checker in turn, and sees whether {@link FalseClaimsTest} would
 * catch it. A bug that it would miss is then tried on fresh claims, and has <em>escaped</em> if it
 * confirms a false one. None may. {@code target/checker-bugs.txt} lists what became of each.
 *
 * <p>The result depends only on the code and the seeds: effort is counted in sites passed, and each
 * bug's order of trials is seeded by its site. With {@code -Dkeep}, the claims on which bugs
 * escaped are added to the {@link KeptClaims}, which mends the failure.
 */
@Tag("long")
class CheckerBugsTest {
  private static final int FRESH_ROUNDS = Integer.getInteger("fresh", 8);
  private static final int FIRST_FRESH_ROUND = Integer.getInteger("seed", 1_000);
  private static final String CLASSES = System.getProperty("classes", ".*");
  private static final boolean KEEP = Boolean.getBoolean("keep");

  /** How many sites the calls for one bug may pass on committed claims, before fresh are tried. */
  private static final long FIRST_EFFORT = 4_000_000;

  /** The same, on fresh claims. */
  private static final long FRESH_EFFORT = Long.getLong("effort", 4_000_000);

  private enum Fate {
    CONFIRMS_A_FALSE_CLAIM,
    FAILS_OTHERWISE,
    NO_HARM_SEEN,
    NOT_REACHED,
    ESCAPED
  }

  private static final Set<Fate> CAUGHT = Set.of(Fate.CONFIRMS_A_FALSE_CLAIM, Fate.FAILS_OTHERWISE);

  private record Result(Site site, Fate fate, Optional<Probe> shownBy) {}

  /** A claim before one copy of the checker, and what that did without a bug. */
  private record Probe(
      Claim claim, String copy, Function<Claim, String> judge, BitSet reached, long passed) {
    Trial<String> with(int bug) {
      return PlantedBugs.run(bug, 10 * passed + 20_000, () -> judge.apply(claim));
    }

    /** A call that is stopped for being slow shows nothing. */
    Fate fateAfter(Trial<String> trial) {
      if (trial.wasStopped() || !claim.isMisjudgedAs(trial.result())) {
        return Fate.NO_HARM_SEEN;
      }
      return "IN_FULL".equals(trial.result()) ? Fate.CONFIRMS_A_FALSE_CLAIM : Fate.FAILS_OTHERWISE;
    }
  }

  @TempDir Path scratch;

  private final PlantedBugs bugs = new PlantedBugs(FalseClaimsTest.CHECKER, true);
  private final Map<String, Function<Claim, String>> judges = new TreeMap<>();
  private List<Site> sites;
  private List<Probe> kept;
  private List<Probe> committed;
  private List<Probe> fresh;

  @Test
  void theCommittedClaimsCatchTheBugsThatConfirmFalseOnes() throws Exception {
    loadCopies();
    if (KEEP) {
      KeptClaims.deleteUnreadable(scratch);
    }
    kept = probes(KeptClaims.readAll(scratch));
    committed = probes(ClaimCorpus.committed(scratch));
    fresh =
        probes(
            ClaimCorpus.ofRounds(
                IntStream.range(FIRST_FRESH_ROUND, FIRST_FRESH_ROUND + FRESH_ROUNDS), scratch));
    List<Result> results =
        PlantedBugs.onTrialThreads(
            IntStream.range(0, sites.size())
                .filter(bug -> sites.get(bug).className().matches(CLASSES))
                .boxed()
                .toList(),
            this::fateOf);
    Files.write(
        Path.of("target/checker-bugs.txt"),
        results.stream().map(CheckerBugsTest::describe).sorted().toList());
    Map<Fate, Long> counts =
        results.stream().collect(groupingBy(Result::fate, TreeMap::new, counting()));
    System.out.printf(
        "%d claims, %d bugs: %s%n", (kept.size() + committed.size()) / 2, results.size(), counts);

    List<Result> escapes = results.stream().filter(it -> it.fate == Fate.ESCAPED).toList();
    if (KEEP) {
      escapes = keep(escapes);
    }
    assertThat(escapes.stream().map(CheckerBugsTest::describe))
        .as("bugs that only fresh claims show; run again with -Dkeep, and commit what it adds")
        .isEmpty();
    assertThat(counts).containsKey(Fate.CONFIRMS_A_FALSE_CLAIM);
    assertThat(counts.getOrDefault(Fate.NOT_REACHED, 0L)).isLessThan(results.size() / 5);
  }

  /**
   * Initialises every class now. Otherwise the sites that this passes would be charged to whichever
   * claim came first.
   */
  @SuppressWarnings("unchecked")
  private void loadCopies() throws Exception {
    judges.put(
        "as it is", bugs.load(Claim.Judge.class, Function.class, getClass().getClassLoader()));
    judges.put(
        "lowered",
        bugs.load(Claim.Judge.class, Function.class, LoweredThresholds.compileInto(scratch)));
    List<String> names = LoweredThresholds.classesIn(scratch);
    judges
        .values()
        .forEach(judge -> PlantedBugs.initialise(names, judge.getClass().getClassLoader()));
    sites = bugs.sites();
  }

  /** Adds their claims to the kept ones. Returns the escapes that these files still don't catch. */
  private List<Result> keep(List<Result> escapes) throws IOException {
    for (Result escape : escapes) {
      KeptClaims.write(escape.shownBy.orElseThrow().claim, escape.site.toString());
    }
    kept = probes(KeptClaims.readAll(scratch));
    return PlantedBugs.onTrialThreads(
            escapes,
            escape ->
                Optional.of(escape)
                    .filter(
                        it ->
                            search(sites.indexOf(it.site), kept, Long.MAX_VALUE, CAUGHT).isEmpty()))
        .stream()
        .flatMap(Optional::stream)
        .toList();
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

  private Result fateOf(int bug) {
    List<Probe> reaching = reaching(bug, committed);
    Optional<Result> caught = search(bug, reaching, FIRST_EFFORT, CAUGHT);
    if (caught.isPresent()) {
      return caught.get();
    }
    List<Probe> falseAndFresh =
        reaching(bug, fresh).stream().filter(it -> !it.claim.isTrue()).toList();
    Site site = sites.get(bug);
    return search(bug, falseAndFresh, FRESH_EFFORT, Set.of(Fate.CONFIRMS_A_FALSE_CLAIM))
        .map(
            harm ->
                search(bug, reaching(bug, kept), Long.MAX_VALUE, CAUGHT)
                    .or(() -> search(bug, reaching, Long.MAX_VALUE, CAUGHT))
                    .orElse(new Result(site, Fate.ESCAPED, harm.shownBy)))
        .orElse(
            new Result(
                site, reaching.isEmpty() ? Fate.NOT_REACHED : Fate.NO_HARM_SEEN, Optional.empty()));
  }

  /** In a random order that favours the cheap ones. */
  private List<Probe> reaching(int bug, List<Probe> all) {
    var random = new Random(sites.get(bug).toString().hashCode());
    Map<Double, Probe> ordered = new TreeMap<>();
    all.stream()
        .filter(it -> it.reached.get(bug))
        .forEach(it -> ordered.put(random.nextDouble() * Math.sqrt(it.passed), it));
    return List.copyOf(ordered.values());
  }

  /** The first probe on which the bug has one of these fates. */
  private Optional<Result> search(int bug, List<Probe> probes, long effort, Set<Fate> sought) {
    long spent = 0;
    for (int i = 0; i < probes.size() && spent < effort; i++) {
      Probe probe = probes.get(i);
      Trial<String> trial = probe.with(bug);
      spent += trial.passed() + 2_000;
      Fate fate = probe.fateAfter(trial);
      if (sought.contains(fate)) {
        return Optional.of(new Result(sites.get(bug), fate, Optional.of(probe)));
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

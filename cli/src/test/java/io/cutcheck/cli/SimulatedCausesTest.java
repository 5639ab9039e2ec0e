package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Consequences;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.view.digest.RunFingerprints;
import io.cutcheck.view.digest.VerdictSummary;
import io.cutcheck.view.issues.Fingerprint;
import java.nio.file.Files;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * The fingerprints that the shipped suites give to planted bugs. One bug must have few, and an open
 * bug must not have all those of another, unless the logs show both alike.
 */
@Tag("long")
class SimulatedCausesTest {
  private static final int RUNS = 60;
  private static final int MOST_FINGERPRINTS = 4;

  /** Mistakes in the logs, which a premise refuses, and bugs that only recipes look for. */
  private static final String LEFT_OUT =
      "NONE|LOGS_.*|ASKS_.*|REUSES_ID|STALLS.*|APPLIES_TWICE|MISINFORMS_CLIENT";

  @Test
  void registers() throws Exception {
    Map<String, Set<Fingerprint>> bugs =
        play(
            "register",
            "10",
            RegisterSimulator.StoreBug.values(),
            (it, bug) -> new RegisterSimulator(it, bug).play());

    // A lost write looks like a stale read wherever only gets see it, but not the other way round.
    assertThat(excuses(bugs))
        .allMatch(
            it ->
                it.matches("RESTARTS_EMPTY excuses (READS_STALE|DROPS_PUT_SILENTLY)")
                    || it.matches("APPLIES_REFUSED.* excuses APPLIES_REFUSED.*"));
  }

  @Test
  void commitment() throws Exception {
    Map<String, Set<Fingerprint>> bugs =
        play(
            "two-phase-commit",
            "inf",
            CommitSimulator.CommitBug.values(),
            (it, bug) -> new CommitSimulator(it, bug).play());

    assertThat(excuses(bugs))
        .allMatch(
            it ->
                it.matches(
                    "COMMITS_ON_(FIRST_YES|SILENCE) excuses COMMITS_ON_(FIRST_YES|SILENCE)"));
  }

  @Test
  void isolation() throws Exception {
    Map<String, Set<Fingerprint>> bugs =
        play(
            "isolation",
            "10",
            IsolationSimulator.DatabaseBug.values(),
            (it, bug) -> new IsolationSimulator(it, bug).play());

    // The first three make every anomaly that the milder bug does.
    assertThat(excuses(bugs))
        .isSubsetOf(
            "VALIDATES_NOTHING excuses VALIDATES_ONLY_WRITES",
            "RESTARTS_EMPTY excuses VALIDATES_ONLY_WRITES",
            "RESTARTS_EMPTY excuses VALIDATES_NOTHING");
  }

  @Test
  void raft() throws Exception {
    Map<String, Set<Fingerprint>> bugs =
        play(
            "raft",
            "inf",
            RaftSimulator.ReplicaBug.values(),
            (it, bug) -> new RaftSimulator(it, bug).play());

    // The first shows only as logs that differ, and the others as states that do.
    assertThat(excuses(bugs))
        .allMatch(
            it ->
                it.equals("VOTES_FOR_ANY_LOG excuses SKIPS_CONSISTENCY_CHECK")
                    || it.matches(
                        "(TRUSTS_HEARTBEAT.*|CORRUPTS_SNAPSHOT) excuses"
                            + " (TRUSTS_HEARTBEAT.*|CORRUPTS_SNAPSHOT)"));
  }

  @Test
  void locks() throws Exception {
    assertThat(
            excuses(
                play(
                    "deadlock-detector",
                    "inf",
                    LockSimulator.LockingBug.values(),
                    (it, bug) -> new LockSimulator(it, bug).play())))
        .isEmpty();
    assertThat(
            excuses(
                play(
                    "deadlock",
                    "inf",
                    SharedLockSimulator.SharingBug.values(),
                    (it, bug) -> new SharedLockSimulator(it, bug).play())))
        .isEmpty();
  }

  @Test
  void money() throws Exception {
    assertThat(
            excuses(
                play(
                    "money",
                    "inf",
                    MoneySimulator.TransferBug.values(),
                    (it, bug) -> new MoneySimulator(it, bug).play())))
        .isEmpty();
  }

  /** By each bug that the suite finds, the fingerprints of its runs. */
  private static <B extends Enum<B>> Map<String, Set<Fingerprint>> play(
      String suite, String skew, B[] bugs, BiConsumer<Simulation, B> system) throws Exception {
    String text = Files.readString(Ran.REPOSITORY.resolve("suites/" + suite + ".toml"));
    List<Question> questions =
        Lists.map(Suite.parse(text).questions(), it -> it.withSkew(ClockSkew.parse(skew)));
    Map<String, Set<Fingerprint>> all = new TreeMap<>();
    for (B bug : Lists.filter(List.of(bugs), it -> !it.name().matches(LEFT_OUT))) {
      for (int seed = 0; seed < RUNS; seed++) {
        Simulation simulation = new Simulation(seed * 100L + bug.ordinal());
        system.accept(simulation, bug);
        for (Fingerprint print : fingerprints(simulation.run(bug + ", seed " + seed), questions)) {
          all.computeIfAbsent(bug.name(), _ -> new HashSet<>()).add(print);
        }
      }
    }
    assertThat(all)
        .isNotEmpty()
        .allSatisfy(
            (bug, prints) ->
                assertThat(prints).as(bug).hasSizeLessThanOrEqualTo(MOST_FINGERPRINTS));
    return all;
  }

  private static List<String> excuses(Map<String, Set<Fingerprint>> bugs) {
    return bugs.keySet().stream()
        .flatMap(
            open ->
                bugs.keySet().stream()
                    .filter(it -> !it.equals(open) && bugs.get(open).containsAll(bugs.get(it)))
                    .map(it -> open + " excuses " + it))
        .toList();
  }

  private static Collection<Fingerprint> fingerprints(RandomRun run, List<Question> questions) {
    Checker checker = new Checker(run.trace());
    Map<String, String> keys = new HashMap<>();
    for (Question question : questions) {
      Verdict verdict = checker.check(question, CheckOptions.DEFAULT);
      if (verdict.isUnexpected()) {
        assertThat(verdict.warnings()).as("%s", run).noneMatch(it -> it.startsWith("its cause"));
        keys.put(question.name(), VerdictSummary.of(verdict).key());
      }
    }
    return RunFingerprints.of(keys, Consequences.of(questions)).values();
  }
}

package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Glob;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.RandomRun;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The shipped suites and the cookbook's recipes, on simulated systems with planted bugs. They must
 * fail exactly the runs that a direct check of the property fails. {@code -Druns} tries more seeds.
 */
class SimulatedSuitesTest {
  private static final int RUNS = Integer.getInteger("runs", 40);
  private static final String RECIPE = "cookbook/";
  private static final String TIMED = "timed/";

  @ParameterizedTest
  @EnumSource
  void registers(RegisterSimulator.StoreBug bug) throws Exception {
    compare(bug, it -> new RegisterSimulator(it, bug).play(), "register");
  }

  @ParameterizedTest
  @EnumSource
  void registersWithRetries(RetrySimulator.RetryBug bug) throws Exception {
    compare(bug, it -> new RetrySimulator(it, bug).play(), "register");
  }

  @ParameterizedTest
  @EnumSource
  void commitment(CommitSimulator.CommitBug bug) throws Exception {
    compare(bug, it -> new CommitSimulator(it, bug).play(), "two-phase-commit");
  }

  @ParameterizedTest
  @EnumSource
  void isolation(IsolationSimulator.DatabaseBug bug) throws Exception {
    compare(bug, it -> new IsolationSimulator(it, bug).play(), "isolation");
  }

  @ParameterizedTest
  @EnumSource
  void raft(RaftSimulator.ReplicaBug bug) throws Exception {
    compare(bug, it -> new RaftSimulator(it, bug).play(), "raft");
  }

  @ParameterizedTest
  @EnumSource
  void locks(LockSimulator.LockingBug bug) throws Exception {
    compare(bug, it -> new LockSimulator(it, bug).play(), "deadlock", "deadlock-detector");
  }

  @ParameterizedTest
  @EnumSource
  void sharedLocks(SharedLockSimulator.SharingBug bug) throws Exception {
    compare(bug, it -> new SharedLockSimulator(it, bug).play(), "deadlock", "deadlock-detector");
  }

  @ParameterizedTest
  @EnumSource
  void lockQueues(LockQueueSimulator.QueueBug bug) throws Exception {
    compare(bug, it -> new LockQueueSimulator(it, bug).play(), "deadlock", "deadlock-detector");
  }

  @ParameterizedTest
  @EnumSource
  void money(MoneySimulator.TransferBug bug) throws Exception {
    compare(bug, it -> new MoneySimulator(it, bug).play(), "money");
  }

  @ParameterizedTest
  @EnumSource
  void leases(LeaseSimulator.LeaseBug bug) throws Exception {
    compare(bug, it -> new LeaseSimulator(it, bug).play());
  }

  private static void compare(
      Enum<?> bug, Function<Simulation, List<Truth>> system, String... suites) throws Exception {
    Map<String, Question> questions = questions(suites);
    boolean healthy = bug.name().equals("NONE");
    boolean everBroken = false;
    for (int seed = 0; seed < (healthy ? 3 * RUNS : RUNS); seed++) {
      Simulation simulation = new Simulation(seed * 100L + bug.ordinal());
      List<Truth> truths = system.apply(simulation);
      everBroken |= truths.stream().anyMatch(it -> it.broken() && !it.isPremise());
      judge(simulation.run(bug + ", seed " + seed), truths, questions, healthy);
    }
    assertThat(everBroken).as("whether %s breaks a property in some run", bug).isEqualTo(!healthy);
  }

  private static void judge(
      RandomRun run, List<Truth> truths, Map<String, Question> questions, boolean healthy) {
    Checker checker = new Checker(run.trace());
    Map<String, Verdict> verdicts = new HashMap<>();
    for (Truth truth : truths) {
      boolean failed = false;
      for (String glob : truth.questions()) {
        List<String> names = questions.keySet().stream().filter(new Glob(glob)::matches).toList();
        assertThat(names).as(glob).isNotEmpty();
        for (String name : names) {
          Verdict verdict =
              verdicts.computeIfAbsent(
                  name, _ -> checker.check(questions.get(name), CheckOptions.DEFAULT));
          assertThat(verdict.status().isDecided())
              .as("%s is %s on %s", name, verdict.outcome(), run)
              .isTrue();
          assertThat(verdict.isUnexpected() && !truth.broken())
              .as("a false alarm of %s on %s", name, run)
              .isFalse();
          if (healthy && !name.startsWith(RECIPE)) {
            assertThat(verdict.warnings()).as("%s on %s", name, run).isEmpty();
          }
          failed |= verdict.isUnexpected();
        }
      }
      assertThat(failed).as("a miss of %s on %s", truth.questions(), run).isEqualTo(truth.broken());
    }
  }

  private static void add(String prefix, String suite, Map<String, Question> questions)
      throws Exception {
    // As a cluster gets it.
    for (Question question : Suite.parse(Suite.parse(suite).toToml()).questions()) {
      questions.put(prefix + question.name(), question);
      questions.put(prefix + TIMED + question.name(), question.withSkew(ClockSkew.parse("10")));
    }
  }

  private static Map<String, Question> questions(String... suites) throws Exception {
    Map<String, Question> questions = new TreeMap<>();
    for (String name : suites) {
      String text = Files.readString(Ran.REPOSITORY.resolve("suites/" + name + ".toml"));
      add("", text, questions);
      add(
          "only-values/",
          text.replace("reg_only_values = false", "reg_only_values = true"),
          questions);
    }
    for (Document.Block block : Document.read("docs/cookbook.md").blocks()) {
      if (block.text().contains("\nquery = ")) {
        Suite.parse(block.text()).questions().forEach(it -> questions.put(RECIPE + it.name(), it));
      }
    }
    return questions;
  }
}

package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.RandomRun;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The recipes that {@link SimulatedSuitesTest} does not judge one by one. Each must fail exactly
 * the runs that a direct check of its own property fails, and meet runs of both kinds. {@code
 * -Druns} tries more seeds.
 */
class SimulatedRecipesTest {
  private static final int RUNS = Integer.getInteger("runs", 20);

  private final Map<String, Question> recipes = new TreeMap<>();
  private final Set<String> fast = new TreeSet<>();
  private final Set<String> passed = new TreeSet<>();
  private final Set<String> failed = new TreeSet<>();

  @BeforeEach
  void readTheCookbook() throws Exception {
    for (Document.Block block : Document.read("docs/cookbook.md").blocks()) {
      if (block.tags().contains("toml")) {
        for (Question question : Suite.parse(block.text()).questions()) {
          String name = "cookbook/" + question.name();
          recipes.put(name, question);
          if (block.tags().contains("fast")) {
            fast.add(name);
          }
        }
      }
    }
  }

  @Test
  void paymentCluster() {
    compare(
        PaymentClusterSimulator.ClusterBug.values(),
        (simulation, bug) -> new PaymentClusterSimulator(simulation, bug).play());
    assertThat(failed).containsAll(fast);
  }

  /** The first bug is none, and must break nothing. Each other must break something. */
  private <B extends Enum<B>> void compare(
      B[] bugs, BiFunction<Simulation, B, List<Truth>> system) {
    for (B bug : bugs) {
      boolean healthy = bug.ordinal() == 0;
      Set<String> broken = new TreeSet<>();
      for (int seed = 0; seed < (healthy ? 4 * RUNS : RUNS); seed++) {
        Simulation simulation = new Simulation(seed * 100L + bug.ordinal());
        List<Truth> truths = system.apply(simulation, bug);
        judge(simulation.run(bug + ", seed " + seed), truths);
        truths.stream().filter(Truth::broken).forEach(it -> broken.addAll(it.questions()));
      }
      // That one asks for congestion, which is nothing that a healthy system owes.
      broken.remove("cookbook/always_congested_at_some_point");
      assertThat(broken.isEmpty()).as("%s breaks %s", bug, broken).isEqualTo(healthy);
    }
    assertThat(failed).as("those that both fail and pass").containsExactlyElementsOf(passed);
  }

  private void judge(RandomRun run, List<Truth> truths) {
    Checker checker = new Checker(run.trace());
    for (Truth truth : truths) {
      assertThat(truth.questions()).hasSize(1).isSubsetOf(recipes.keySet());
      String name = truth.questions().getFirst();
      Verdict verdict = checker.check(recipes.get(name), CheckOptions.DEFAULT);
      assertThat(verdict.status().isDecided())
          .as("%s is %s on %s", name, verdict.outcome(), run)
          .isTrue();
      assertThat(verdict.isUnexpected())
          .as("a %s of %s on %s", truth.broken() ? "miss" : "false alarm", name, run)
          .isEqualTo(truth.broken());
      (truth.broken() ? failed : passed).add(name);
    }
  }
}

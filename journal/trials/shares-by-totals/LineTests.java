package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.Rate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The tests of each open bug's rate against its line's two counts.
 *
 * <p>A fingerprint with too few failures, in the batch and the count together, can't fail its test
 * however they fall, and so needs no share of the budget. That goes to the others of its question
 * that are measured on the same nights (Tarone 1990). Fisher's test takes those totals as given, so
 * the choice biases no test.
 */
final class LineTests {
  private final BatchFailures tonight;
  private final LineBugs line;
  private final LineMutes mutes;
  private final ErrorBudget budget;
  private final Map<Bug, List<RateTest>> tests = new HashMap<>();

  LineTests(BatchFailures tonight, LineBugs line, LineMutes mutes, ErrorBudget budget) {
    this.tonight = tonight;
    this.line = line;
    this.mutes = mutes;
    this.budget = budget;
  }

  /** Of an open bug. It exceeds its allowance if it fails any of them. */
  List<RateTest> of(Bug bug) {
    if (!tests.containsKey(bug)) {
      // A muted one spends its share on its mute.
      share(
          mutes.covers(bug)
              ? List.of(bug)
              : line.open()
                  .filter(it -> bug.hasQuestionOf(it) && !mutes.covers(it))
                  .filter(it -> line.record(it).since() == line.record(bug).since())
                  .toList());
    }
    return tests.get(bug);
  }

  private void share(List<Bug> bugs) {
    Map<Bug, AllowedRates> allowances = new HashMap<>();
    bugs.forEach(bug -> allowances.put(bug, line.allowance(List.of(bug))));
    for (Function<AllowedRates, Rate> count : AllowedRates.COUNTS) {
      Function<Bug, Rate> allowed = count.compose(allowances::get);
      bugs.stream()
          .collect(Collectors.groupingBy(allowed.andThen(Rate::runs)))
          .forEach((_, alike) -> share(alike, allowed));
    }
  }

  private void share(List<Bug> bugs, Function<Bug, Rate> allowed) {
    double pool = bugs.size() * budget.ofRate(bugs.getFirst()).level();
    double[] least =
        bugs.stream()
            .mapToDouble(bug -> Chance.ofWorstCase(tonight.rate(List.of(bug)), allowed.apply(bug)))
            .toArray();
    int takers = 1;
    while (ableToFail(least, pool / takers) > takers) {
      takers++;
    }
    // One that can't fail is given the level that it would have if it could, for the digest.
    int withAnother = takers;
    while (withAnother < bugs.size() && ableToFail(least, pool / withAnother) >= withAnother) {
      withAnother++;
    }
    for (int at = 0; at < bugs.size(); at++) {
      var chance = new Chance(pool / (least[at] < pool / takers ? takers : withAnother));
      tests
          .computeIfAbsent(bugs.get(at), _ -> new ArrayList<>())
          .add(new RateTest(chance, allowed.apply(bugs.get(at))));
    }
  }

  private static long ableToFail(double[] leastChances, double level) {
    return Arrays.stream(leastChances).filter(it -> it < level).count();
  }
}

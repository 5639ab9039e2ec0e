package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.gate.SimulatedProject.Tally;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.decision.Gate;
import io.cutcheck.cluster.gate.history.LineBugs;
import io.cutcheck.cluster.gate.history.MuteRates;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.NightFailures.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds the gate to its promises over simulated months. They must hold on any seed: try {@code
 * -Dseed=N -Dprojects=N}.
 */
class MonthsOfNightsTest {
  private static final int DAYS = 30 * SimulatedProject.MONTHS;
  private static final int FINGERPRINTS = 200;

  @ParameterizedTest
  @CsvSource({"30, false", "60, false", "300, false", "60, true"})
  void noNewBugReturnOfAResolvedOneOrShortNightPasses(int runs, boolean isHard) {
    Tally tally = play(runs, isHard, true);

    assertThat(tally.regressions).isGreaterThan(10 * SimulatedProject.MONTHS * seeds().length);
    assertThat(tally.misses + tally.faint).isZero();
    assertThat(tally.shortPassed).isZero();
    assertThat(tally.newWays).isEqualTo(tally.expectedNewWays);
    assertThat(tally.falseAlarms).isLessThanOrEqualTo(tally.gates / 100);
  }

  /**
   * What nobody has resolved is closed only once its absence is plain. The shares are no promise,
   * and only keep that from getting worse. So do the last two columns, on the default seeds.
   */
  @ParameterizedTest
  @CsvSource({
    "30, false, 11, 1e-5",
    "60, false, 2, 1e-4",
    "300, false, 0, 1e-4",
    "60, true, 13, 1e-6"
  })
  void aTeamThatResolvesNothingMissesOnlyReturns(
      int runs, boolean isHard, int mostMissed, double leastChance) {
    Tally tally = play(runs, isHard, false);

    assertThat(tally.misses + tally.faint).isEqualTo(tally.missedReturns);
    assertThat(tally.missedReturns).isLessThan(tally.regressions / (isHard ? 10 : 50));
    assertThat(tally.shortPassed).isZero();
    assertThat(tally.newWays).isEqualTo(tally.expectedNewWays);
    assertThat(tally.falseAlarms).isLessThanOrEqualTo(tally.gates / 100);
    if (Arrays.equals(seeds(), new long[] {1, 2, 3, 4})) {
      assertThat(tally.missedReturns).isLessThanOrEqualTo(mostMissed);
      assertThat(tally.leastChance).isGreaterThan(leastChance);
      assertThat(tally.returnedWays).isLessThanOrEqualTo(tally.gates / 100);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60, 300})
  void unchangedCodeFailsByChanceAtMostOnceIn100(int runs) {
    var tally = new Tally();
    for (long seed : seeds()) {
      new SimulatedProject(seed, runs, false, false, tally).playUnchanged();
    }
    System.out.printf("Workload of %d runs, unchanged: %s%n", runs, tally);

    assertThat(tally.falseAlarms).isLessThanOrEqualTo(tally.gates / 100);
    assertThat(tally.returnedWays).isZero();
  }

  /** A mute is set after a week, on a line or for batches that have none. */
  @ParameterizedTest
  @CsvSource({"1, line", "20, line", "1, muted", "20, muted", "1, only muted", "20, only muted"})
  void andSoWith200Fingerprints(int questions, String excuse) {
    int gates = 0;
    int falseAlarms = 0;
    for (long seed : seeds()) {
      var dice = new Random(seed);
      var line = new PlayedLine();
      var excusable = new HashSet<Fingerprint>();
      for (int day = 0; day < DAYS; day++) {
        if (day == 7 && !"line".equals(excuse)) {
          excusable.retainAll(mute(line));
        }
        boolean hasLine = day < 7 || !"only muted".equals(excuse);
        if (!hasLine) {
          line.nights.clear();
        }
        for (boolean isNight : List.of(false, true)) {
          BatchFailures batch = manyWays(line, questions, isNight ? 300 : 100, dice);
          Gate gate = isNight && hasLine ? line.record(batch) : line.compare(batch);
          gates++;
          falseAlarms += excusable.stream().anyMatch(gate.answer()::isAlarming) ? 1 : 0;
          if (isNight && hasLine) {
            excusable.addAll(batch.runs().fingerprints());
          }
        }
      }
    }
    System.out.printf(
        "Workload of 200 fingerprints in %d questions, %s: %d false alarms in %d gates%n",
        questions, excuse, falseAlarms, gates);

    assertThat(falseAlarms).isLessThanOrEqualTo(gates / 100);
  }

  /** Returns what it covers. */
  private static Set<Fingerprint> mute(PlayedLine line) {
    List<IssueRow.MutedFailure> rates =
        MuteRates.measure("main", MuteRates.unrated(_ -> true, line.nights), line.nights);
    List<Fingerprint> prints = rates.stream().map(it -> LineBugs.fingerprint(it.bug())).toList();
    List<String> ids = prints.stream().map(Fingerprint::id).toList();
    line.issues.add(
        IssueRow.of(
            ids.getFirst(), ids, new IssueRow.Mute(null, rates, null, null, false, true), null));
    return Set.copyOf(prints);
  }

  /** Each question fails half the runs, and its commoner ways far more often than the others. */
  private static BatchFailures manyWays(PlayedLine line, int questions, int runs, Random dice) {
    int ways = FINGERPRINTS / questions;
    var all = new ArrayList<List<Failure>>();
    for (int run = 0; run < runs; run++) {
      var failures = new ArrayList<Failure>();
      for (int question = 0; question < questions; question++) {
        if (dice.nextBoolean()) {
          int way = (int) (ways * Math.pow(dice.nextDouble(), 3));
          failures.add(PlayedLine.failure("q" + question, "way " + way, question));
        }
      }
      all.add(failures);
    }
    return line.batch(
        IntStream.range(0, questions).mapToObj(it -> "q" + it).collect(Collectors.toSet()), all);
  }

  private static Tally play(int runs, boolean isHard, boolean resolves) {
    var tally = new Tally();
    for (long seed : seeds()) {
      new SimulatedProject(seed, runs, isHard, resolves, tally).play();
    }
    System.out.printf(
        "Workload of %d runs, hard %b, resolving %b: %s%n", runs, isHard, resolves, tally);
    return tally;
  }

  private static long[] seeds() {
    long first = Long.getLong("seed", 1);
    return LongStream.range(first, first + Integer.getInteger("projects", 4)).toArray();
  }
}

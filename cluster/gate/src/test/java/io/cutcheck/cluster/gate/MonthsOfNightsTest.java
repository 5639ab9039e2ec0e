package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.NightFailures.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plays a project's nights and pull requests, and holds the gate against the truth. Three flaky
 * bugs are never fixed. Other bugs come with pull requests, of which some are merged regardless;
 * they are fixed, and some fixes are reverted. Now and then the harness dies early.
 *
 * <p>A <i>miss</i> is a whole batch that shows a bug of which the line has not been told since it
 * came, returned or surged, and whose gate raises no alarm for that bug. Those in under three runs
 * are counted apart. A <i>false alarm</i> is a gate that fails with no such bug. The rule asks for
 * those with a fingerprint that no night has had, and the history says exactly which they are.
 * Those for a returned bug's other fingerprints, which are indeed back, are counted apart from
 * those by chance. No return may be missed, however faint, after an absence that chance explains
 * less than once in 10,000 times.
 *
 * <p>The aims that the gate meets must hold on any seed: try {@code -Dseed=N -Dprojects=N}. Those
 * that it misses are expected to fail, on fixed seeds.
 */
class MonthsOfNightsTest {
  private static final String FALSE_ALARMS = "unchanged-code-fails-the-gate";
  private static final int MONTHS = 6;
  private static final int QUESTIONS = 10;
  private static final Set<String> SUITE =
      IntStream.range(0, QUESTIONS).mapToObj(at -> "q" + at).collect(Collectors.toSet());

  private static final Map<Workload, Tally> PLAYED = new ConcurrentHashMap<>();

  private enum Code {
    UNCHANGED,
    USUAL,
    HARD
  }

  private record Workload(int runs, Code code, long seed, int projects) {
    static Tally onAnySeeds(int runs, Code code) {
      return new Workload(runs, code, Long.getLong("seed", 1), Integer.getInteger("projects", 4))
          .tally();
    }

    static Tally onFixedSeeds(int runs, Code code) {
      return new Workload(runs, code, 1, 4).tally();
    }

    Tally tally() {
      return PLAYED.computeIfAbsent(this, Workload::play);
    }

    private Tally play() {
      var tally = new Tally();
      tally.months = MONTHS * projects;
      for (int at = 0; at < projects; at++) {
        var project = new Project(seed + at, runs, code == Code.HARD, tally);
        if (code == Code.UNCHANGED) {
          project.playUnchanged();
        } else {
          project.play();
        }
      }
      System.out.println(this + ": " + tally);
      return tally;
    }
  }

  /** It tips its question in several ways, each half as common as the one before. */
  private record Bug(int number, int question, int alsoFails, double rate) {
    List<Failure> strike(Random dice) {
      String key = number + " way " + Integer.numberOfTrailingZeros(dice.nextInt() | 64);
      Failure first = PlayedLine.failure("q" + question, key, number);
      return alsoFails != question && dice.nextBoolean()
          ? List.of(first, PlayedLine.failure("q" + alsoFails, number + " later", number))
          : List.of(first);
    }

    static int causing(Fingerprint print) {
      return Integer.parseInt(print.key().split(" ")[0]);
    }
  }

  private static final class Tally {
    private int months;
    private int regressions;
    private int misses;
    private int faint;
    private int missedReturns;
    private int gates;
    private int falseAlarms;
    private double allowance;
    private int newWays;
    private int expectedNewWays;
    private int returnedWays;
    private int shortNights;
    private int shortPassed;

    @Override
    public String toString() {
      return """
      %d gates; of %d regressions %d missed and %d more in under three runs; %d false alarms by \
      chance, %d for new ways and %d for returned ones; %d of %d short nights passed\
      """
          .formatted(
              gates,
              regressions,
              misses,
              faint,
              falseAlarms,
              newWays,
              returnedWays,
              shortPassed,
              shortNights);
    }
  }

  private static final class Project {
    private final PlayedLine line = new PlayedLine();
    private final List<Bug> flaky = new ArrayList<>();
    private final List<Bug> open = new ArrayList<>();
    private final List<Bug> fixed = new ArrayList<>();

    /**
     * The fixed ones that a whole night has lacked. A fix that none has seen is as good as none.
     */
    private final List<Bug> settled = new ArrayList<>();

    private final Set<Integer> told = new HashSet<>();
    private final Set<Fingerprint> ways = new HashSet<>();
    private final Set<Fingerprint> everHad = new HashSet<>();
    private final boolean isHard;
    private final Random dice;
    private final int runs;
    private final Tally tally;
    private int bugs;

    /** In a hard project, bugs strike from one run in fifty up, and flaky ones surge. */
    Project(long seed, int runs, boolean isHard, Tally tally) {
      this.isHard = isHard;
      this.dice = new Random(seed);
      this.runs = runs;
      this.tally = tally;
      for (double rate : new double[] {0.005, 0.03, isHard ? 0.4 : 0.15}) {
        flaky.add(new Bug(bugs, bugs, bugs, rate));
        bugs++;
      }
    }

    void play() {
      for (int day = 0; day < 30 * MONTHS; day++) {
        for (Bug bug : List.copyOf(open)) {
          if (told.contains(bug.number) && dice.nextInt(3) == 0) {
            open.remove(bug);
            fixed.add(bug);
          }
        }
        if (day > 0) {
          pullRequest(null);
          int event = dice.nextInt(10);
          if (event < 4) {
            Bug bug =
                event == 0 && !settled.isEmpty()
                    ? settled.get(dice.nextInt(settled.size()))
                    : newBug();
            pullRequest(bug);
            pullRequest(bug);
            if (dice.nextBoolean()) {
              settled.remove(bug);
              open.add(bug);
              told.remove(bug.number);
              ways.removeIf(way -> Bug.causing(way) == bug.number);
            }
          } else if (isHard && event == 4) {
            surge();
          }
        }
        if (night(day > 0 && dice.nextInt(12) == 0)) {
          settled.addAll(fixed);
          fixed.clear();
        }
      }
    }

    /** The rule allows each fingerprint one gate in 1,000, and 2 in 100 for all its absences. */
    void playUnchanged() {
      for (int day = 0; day < 30 * MONTHS; day++) {
        night(false);
        pullRequest(null);
      }
      tally.allowance += 0.02 * everHad.size();
    }

    private Bug newBug() {
      double least = isHard ? 0.02 : 0.25;
      double rate = least + (1 - least) * Math.pow(dice.nextDouble(), 3);
      return new Bug(bugs++, dice.nextInt(QUESTIONS), dice.nextInt(QUESTIONS), rate);
    }

    /** A pull request in which a flaky bug also strikes four in five of the other runs. */
    private void surge() {
      int number = dice.nextInt(flaky.size());
      tally.gates++;
      countRegression(line.compare(batch(runs, new Bug(number, number, number, 0.8))), number);
    }

    private void pullRequest(Bug extra) {
      Gate gate = line.compare(batch(runs, extra));
      Set<Integer> untold = untold(gate);
      if (extra != null && shown(gate).contains(extra.number)) {
        untold.add(extra.number);
        countRegression(gate, extra.number);
      }
      countAlarm(gate, untold);
    }

    /** Whether it was whole. */
    private boolean night(boolean dies) {
      BatchFailures batch = batch(dies ? 1 + dice.nextInt(runs * 8 / 10) : runs, null);
      Gate gate = line.record(batch);
      Set<Integer> untold = untold(gate);
      tally.shortNights += dies ? 1 : 0;
      tally.shortPassed += dies && batch.whole() ? 1 : 0;
      countAlarm(gate, untold);
      ways.addAll(gate.answer().prints());
      everHad.addAll(batch.runs().fingerprints());
      for (int bug : untold) {
        boolean caught = alarming(gate).contains(bug);
        if (bug >= flaky.size() && (caught || !dies)) {
          countRegression(gate, bug);
        }
        if (caught || bug < flaky.size()) {
          told.add(bug);
        }
      }
      return !dies;
    }

    private void countRegression(Gate gate, int bug) {
      tally.regressions++;
      if (!alarming(gate).contains(bug)) {
        List<Fingerprint> its =
            gate.answer().prints().stream().filter(print -> Bug.causing(print) == bug).toList();
        assertThat(its).allMatch(print -> chanceOfAbsence(print, gate) > 0.0001);
        boolean isFaint = gate.tonight().runs().runsOf(its).cardinality() < 3;
        boolean isReturn = bug >= flaky.size() && everHad.containsAll(its);
        tally.missedReturns += isReturn ? 1 : 0;
        tally.faint += isFaint ? 1 : 0;
        tally.misses += isFaint ? 0 : 1;
      }
    }

    private void countAlarm(Gate gate, Set<Integer> untold) {
      tally.gates++;
      tally.allowance += 0.001 * everHad.size();
      var unheard = new HashSet<>(gate.tonight().runs().fingerprints());
      unheard.removeAll(everHad);
      NightComparison.Marks marks = gate.answer().marks();
      assertThat(marks.novel()).isEqualTo(unheard);
      assertThat(unheard).allMatch(gate.answer()::isAlarming);
      tally.expectedNewWays += untold.isEmpty() && !unheard.isEmpty() ? 1 : 0;
      if (untold.isEmpty() && gate.hasUnexcused()) {
        if (!marks.novel().isEmpty()) {
          tally.newWays++;
        } else if (ways.containsAll(marks.alarming())) {
          tally.falseAlarms++;
        } else {
          tally.returnedWays++;
        }
      }
    }

    /** That all its failures, since it was last news, would fall before the nights that lack it. */
    private double chanceOfAbsence(Fingerprint print, Gate gate) {
      int failed = 0;
      int before = 0;
      int all = 0;
      for (Night night : line.nights) {
        if (night.whole() && night.batchId() != gate.night().batchId()) {
          all += night.runs();
          for (Night.Reported it : night.failures()) {
            if (it.fingerprint().equals(print.id())) {
              failed = it.runs() + (it.news() ? 0 : failed);
              all = it.news() ? night.runs() : all;
              before = all;
            }
          }
        }
      }
      return Math.pow((double) before / all, failed);
    }

    private Set<Integer> untold(Gate gate) {
      Set<Integer> untold = shown(gate);
      untold.removeAll(told);
      return untold;
    }

    private static Set<Integer> shown(Gate gate) {
      return gate.answer().prints().stream()
          .map(Bug::causing)
          .collect(Collectors.toCollection(HashSet::new));
    }

    private static Set<Integer> alarming(Gate gate) {
      return gate.answer().prints().stream()
          .filter(gate.answer()::isAlarming)
          .map(Bug::causing)
          .collect(Collectors.toSet());
    }

    /** Where two bugs fail one question in a run, its verdict shows the one that struck first. */
    private BatchFailures batch(int size, Bug extra) {
      var present = new ArrayList<>(flaky);
      present.addAll(open);
      if (extra != null) {
        present.add(extra);
      }
      var all = new ArrayList<List<Failure>>();
      for (int run = 0; run < size; run++) {
        Collections.shuffle(present, dice);
        var byQuestion = new TreeMap<String, Failure>();
        present.stream()
            .filter(bug -> dice.nextDouble() < bug.rate)
            .flatMap(bug -> bug.strike(dice).stream())
            .forEach(it -> byQuestion.putIfAbsent(it.fingerprint().question(), it));
        all.add(List.copyOf(byQuestion.values()));
      }
      return line.batch(SUITE, all);
    }
  }

  @ParameterizedTest
  @CsvSource({"30, USUAL", "60, USUAL", "300, USUAL", "60, HARD"})
  void noNewBugSurgeOrShortNightPasses(int runs, Code code) {
    Tally tally = Workload.onAnySeeds(runs, code);

    assertThat(tally.regressions).isGreaterThan(10 * tally.months);
    assertThat(tally.misses + tally.faint).isEqualTo(tally.missedReturns);
    assertThat(tally.shortPassed).isZero();
    assertThat(tally.newWays).isEqualTo(tally.expectedNewWays);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60, 300})
  void norTheReturnOfABugThatStrikesAQuarterOfTheRuns(int runs) {
    Tally tally = Workload.onAnySeeds(runs, Code.USUAL);

    assertThat(tally.misses).isZero();
    assertThat(tally.faint).isLessThan(tally.regressions / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60, 300})
  void unchangedCodeHasNothingThatReturns(int runs) {
    assertThat(Workload.onAnySeeds(runs, Code.UNCHANGED).returnedWays).isZero();
  }

  /** These are no aims, but what these seeds gave. They keep the open bugs from getting worse. */
  @ParameterizedTest
  @CsvSource({"30, USUAL, 3.4", "60, USUAL, 3.8", "300, USUAL, 5.1", "60, HARD, 3.2"})
  void theFixedSeedsFareNoWorseThanTheyDid(int runs, Code code, double byChance) {
    Tally tally = Workload.onFixedSeeds(runs, code);

    assertThat(tally.misses).isZero();
    assertThat(tally.faint).isLessThan(tally.regressions / 100);
    assertThat(tally.falseAlarms).isLessThanOrEqualTo((int) (byChance * tally.months));
    assertThat(tally.returnedWays).isLessThanOrEqualTo(tally.gates / 100);
  }

  @Test
  void noReturnOfARareBugPasses() {
    Tally tally = new Workload(60, Code.HARD, 9000, 5).tally();

    expectToFail("rare-return-passes", () -> assertThat(tally.misses + tally.faint).isZero());
    expectToFail("rare-return-passes", () -> assertThat(tally.misses).isZero());
  }

  /** The first aim is the original one, and the other two are the parts that 3.0 met. */
  @ParameterizedTest
  @ValueSource(ints = {30, 60, 300})
  void oneGateAMonthCriesWolf(int runs) {
    Tally tally = Workload.onFixedSeeds(runs, Code.USUAL);
    int byChance = tally.falseAlarms + tally.returnedWays;

    expectToFail(
        FALSE_ALARMS, () -> assertThat(byChance + tally.newWays).isLessThanOrEqualTo(tally.months));
    expectToFail(FALSE_ALARMS, () -> assertThat(byChance).isLessThanOrEqualTo(tally.months));
    expectToFail(
        FALSE_ALARMS, () -> assertThat(tally.newWays).isLessThanOrEqualTo(tally.gates / 30));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60, 300})
  void unchangedCodeRaisesNoMoreAlarmsThanTheRuleAllows(int runs) {
    Tally tally = Workload.onFixedSeeds(runs, Code.UNCHANGED);

    expectToFail(
        FALSE_ALARMS,
        () -> assertThat(tally.falseAlarms).isLessThanOrEqualTo((int) tally.allowance));
  }

  private static void expectToFail(String bug, Runnable aim) {
    assertThatThrownBy(aim::run, "an aim of journal/bugs/%s.md is met; assert it plainly", bug)
        .isInstanceOf(AssertionError.class);
  }
}

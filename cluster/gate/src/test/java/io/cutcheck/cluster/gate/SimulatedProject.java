package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.decision.Gate;
import io.cutcheck.cluster.gate.decision.NightComparison;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.NightFailures.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Plays a project's nights and pull requests, and holds the gate against the truth. Three flaky
 * bugs are never fixed. Other bugs come with pull requests, of which some are merged regardless;
 * they are fixed, and some fixes are reverted. Now and then the harness dies early.
 *
 * <p>A <i>miss</i> is a whole batch that shows a bug of which the line has not been told since it
 * came, returned or surged, and whose gate raises no alarm for that bug. A <i>false alarm</i> is a
 * gate that fails with no such bug. The rule asks for those with a fingerprint that no night has
 * had, and the history says exactly which they are. Those for a returned bug's other fingerprints,
 * which are indeed back, are counted apart from those by chance.
 */
final class SimulatedProject {
  static final int MONTHS = 6;
  private static final int QUESTIONS = 10;
  private static final Set<String> SUITE =
      IntStream.range(0, QUESTIONS).mapToObj(at -> "q" + at).collect(Collectors.toSet());

  /** It tips its question in several ways, each half as common as the one before. */
  private record Defect(int number, int question, int alsoFails, double rate) {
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

  /** What all projects of one workload come to. */
  static final class Tally {
    int gates;
    int regressions;
    int misses;
    int faint;
    int missedReturns;
    int missedSurges;
    int falseAlarms;
    int newWays;
    int expectedNewWays;
    int returnedWays;
    int shortNights;
    int shortPassed;

    /** Of the absences before a miss, the one that chance explains least. */
    double leastChance = 1;

    @Override
    public String toString() {
      return """
      %d gates; of %d regressions %d missed and %d more in under three runs, %d being surges; \
      %d false alarms by chance, %d for new ways and %d for returned ones; %d of %d short nights passed\
      """
          .formatted(
              gates,
              regressions,
              misses,
              faint,
              missedSurges,
              falseAlarms,
              newWays,
              returnedWays,
              shortPassed,
              shortNights);
    }
  }

  private final PlayedLine line = new PlayedLine();
  private final List<Defect> flaky = new ArrayList<>();
  private final List<Defect> open = new ArrayList<>();
  private final List<Defect> fixed = new ArrayList<>();

  /** The fixed ones that a whole night has lacked. A fix that none has seen is as good as none. */
  private final List<Defect> settled = new ArrayList<>();

  private final Set<Integer> told = new HashSet<>();
  private final Set<Fingerprint> ways = new HashSet<>();
  private final Set<Fingerprint> everHad = new HashSet<>();
  private final boolean isHard;
  private final boolean resolves;
  private final Random dice;
  private final int runs;
  private final Tally tally;
  private int bugs;

  /**
   * In a hard project, bugs strike from one run in fifty up, and flaky ones surge. A team that
   * {@code resolves} says so when it fixes a bug.
   */
  SimulatedProject(long seed, int runs, boolean isHard, boolean resolves, Tally tally) {
    this.resolves = resolves;
    this.isHard = isHard;
    this.dice = new Random(seed);
    this.runs = runs;
    this.tally = tally;
    for (double rate : new double[] {0.005, 0.03, isHard ? 0.4 : 0.15}) {
      flaky.add(new Defect(bugs, bugs, bugs, rate));
      bugs++;
    }
  }

  void play() {
    for (int day = 0; day < 30 * MONTHS; day++) {
      for (Defect bug : List.copyOf(open)) {
        if (told.contains(bug.number) && dice.nextInt(3) == 0) {
          open.remove(bug);
          fixed.add(bug);
          if (resolves) {
            line.resolve(everHad.stream().filter(it -> Defect.causing(it) == bug.number).toList());
          }
        }
      }
      if (day > 0) {
        pullRequest(null);
        int event = dice.nextInt(10);
        if (event < 4) {
          Defect bug =
              event == 0 && !settled.isEmpty()
                  ? settled.get(dice.nextInt(settled.size()))
                  : newBug();
          pullRequest(bug);
          pullRequest(bug);
          if (dice.nextBoolean()) {
            settled.remove(bug);
            open.add(bug);
            told.remove(bug.number);
            ways.removeIf(way -> Defect.causing(way) == bug.number);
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

  void playUnchanged() {
    for (int day = 0; day < 30 * MONTHS; day++) {
      night(false);
      pullRequest(null);
    }
  }

  private Defect newBug() {
    double least = isHard ? 0.02 : 0.25;
    double rate = least + (1 - least) * Math.pow(dice.nextDouble(), 3);
    return new Defect(bugs++, dice.nextInt(QUESTIONS), dice.nextInt(QUESTIONS), rate);
  }

  /** A pull request in which a flaky bug also strikes four in five of the other runs. */
  private void surge() {
    int number = dice.nextInt(flaky.size());
    tally.gates++;
    countRegression(line.compare(batch(runs, new Defect(number, number, number, 0.8))), number);
  }

  private void pullRequest(Defect extra) {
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
          gate.answer().prints().stream().filter(print -> Defect.causing(print) == bug).toList();
      its.forEach(
          print -> tally.leastChance = Math.min(tally.leastChance, chanceOfAbsence(print, gate)));
      boolean isFaint = gate.tonight().runs().runsOf(its).cardinality() < 3;
      boolean isReturn = bug >= flaky.size() && everHad.containsAll(its);
      tally.missedReturns += isReturn ? 1 : 0;
      tally.missedSurges += bug < flaky.size() ? 1 : 0;
      tally.faint += isFaint ? 1 : 0;
      tally.misses += isFaint ? 0 : 1;
    }
  }

  private void countAlarm(Gate gate, Set<Integer> untold) {
    tally.gates++;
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
        .map(Defect::causing)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static Set<Integer> alarming(Gate gate) {
    return gate.answer().prints().stream()
        .filter(gate.answer()::isAlarming)
        .map(Defect::causing)
        .collect(Collectors.toSet());
  }

  /** Where two bugs fail one question in a run, its verdict shows the one that struck first. */
  private BatchFailures batch(int size, Defect extra) {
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

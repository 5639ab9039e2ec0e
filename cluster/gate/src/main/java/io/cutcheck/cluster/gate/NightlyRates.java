package io.cutcheck.cluster.gate;

import io.cutcheck.view.issues.Binomial;
import io.cutcheck.view.issues.NightFailures;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * How often some failures came on each night, and what that says of the last. Seeds differ from
 * night to night, so a change counts only if chance would seldom bring it about.
 */
final class NightlyRates {
  private static final double CHANCE_OF_ABSENCE = 0.01;
  private static final double CHANCE_OF_A_PARTS_ABSENCE = 0.0001;
  private static final double CHANCE_OF_SURGE = 0.001;

  /**
   * So many of a night's runs had the failures.
   *
   * @param news whether the gate found them new, back or escalating. That settles all before it
   */
  record Rate(int failed, int runs, boolean news) {
    boolean isRare() {
      return NightFailures.isRare(failed, runs);
    }

    boolean isOverTwice(Rate other) {
      return (long) failed * other.runs > 2L * other.failed * runs;
    }

    /** Whether it is over twice the other, and both would seldom come from one rate. */
    boolean exceeds(Rate other, double chance) {
      double share = (double) runs / (runs + other.runs);
      return isOverTwice(other) && Binomial.tail(failed, failed + other.failed, share) < chance;
    }

    Rate plus(Rate other) {
      return new Rate(failed + other.failed, runs + other.runs, false);
    }
  }

  /**
   * The nights from one up to another lack the failures, and that other has them again.
   *
   * @param earlier how many absences since the last news were put down to chance
   */
  private record Absence(int gone, int end, int earlier) {
    /**
     * A flaky bug skips nights again and again, and one absence in a hundred is as unlikely as
     * that. So each gets less, and all of them together under twice the chance of the first.
     */
    double shareOf(double chance) {
      return chance / Math.pow(1 + earlier, 2);
    }
  }

  private final List<Rate> nights;
  private final int[] failedBefore;
  private final int[] runsBefore;

  /** The oldest first. */
  NightlyRates(List<Rate> nights) {
    this.nights = nights;
    failedBefore = new int[nights.size() + 1];
    runsBefore = new int[nights.size() + 1];
    for (int at = 0; at < nights.size(); at++) {
      failedBefore[at + 1] = failedBefore[at] + nights.get(at).failed;
      runsBefore[at + 1] = runsBefore[at] + nights.get(at).runs;
    }
  }

  private Rate sum(int from, int before) {
    return new Rate(
        failedBefore[before] - failedBefore[from], runsBefore[before] - runsBefore[from], false);
  }

  /**
   * Whether the last night shows that an issue had ended, and is back. A return in a few runs may
   * not tell, so an absence is judged again on every later night, until one is news.
   */
  boolean isBack() {
    return absences()
        .anyMatch(
            it -> !nights.getLast().isRare() && wasFixed(it) || isTooLong(it, CHANCE_OF_ABSENCE));
  }

  /** The same for a part of an issue. There are many, and each may be absent by luck. */
  boolean isSurelyBack() {
    return absences().anyMatch(it -> isTooLong(it, CHANCE_OF_A_PARTS_ABSENCE));
  }

  /** Whether the latest nights, which lack the failures, are too many for their earlier rate. */
  boolean hasEnded() {
    int gone = nights.size();
    while (gone > 0 && nights.get(gone - 1).failed == 0) {
      gone--;
    }
    return wasFixed(new Absence(gone, nights.size(), (int) absences().count()));
  }

  /** Those that have ended since the last news. */
  private Stream<Absence> absences() {
    var found = new ArrayList<Absence>();
    int gone = 0;
    for (int night = 0; night < nights.size(); night++) {
      if (nights.get(night).failed > 0) {
        if (gone < night) {
          found.add(new Absence(gone, night, found.size()));
        }
        gone = night + 1;
      }
      if (night < nights.size() - 1 && nights.get(night).news) {
        found.clear();
      }
    }
    return found.stream();
  }

  /**
   * Whether the absence is longer than the earlier rate explains. That is the rate since the last
   * news, so that the nights of an earlier fix don't make the issue look rare.
   */
  private boolean wasFixed(Absence absence) {
    int start = absence.gone - 1;
    while (start > 0 && !nights.get(start).news) {
      start--;
    }
    Rate present = sum(start, absence.gone);
    int absent = sum(absence.gone, absence.end).runs;
    return Math.pow(1 - (double) present.failed / present.runs, absent)
        < absence.shareOf(CHANCE_OF_ABSENCE);
  }

  /**
   * Whether failures that fell evenly on the nights around the absence would seldom have missed it.
   * Two of them say nothing, since the nights were chosen to begin and end with one.
   */
  private boolean isTooLong(Absence absence, double chance) {
    int absent = sum(absence.gone, absence.end).runs;
    for (int start = absence.gone - 1; start >= 0 && nights.get(start).failed > 0; start--) {
      Rate all = sum(start, nights.size());
      if (Math.pow(1 - (double) absent / all.runs, all.failed - 2) < absence.shareOf(chance)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether the last night has over twice the rate of any earlier one, and not by chance. That is
   * how a new bug shows if it fails a question in a way that an old one sometimes does. A much
   * smaller night says little of a rate, so it can't excuse a surge.
   */
  boolean surges() {
    Rate tonight = nights.getLast();
    Rate ofAlike = alike().reduce(new Rate(0, 0, false), Rate::plus);
    return !tonight.isRare()
        && hasDoubled()
        && (tonight.exceeds(ofAlike, CHANCE_OF_SURGE)
            || tonight.exceeds(sum(0, nights.size() - 1), CHANCE_OF_SURGE));
  }

  /** The same, by chance or not. */
  boolean hasDoubled() {
    return alike().allMatch(nights.getLast()::isOverTwice);
  }

  private Stream<Rate> alike() {
    return nights.stream()
        .limit(nights.size() - 1)
        .filter(it -> 2 * it.runs >= nights.getLast().runs);
  }
}

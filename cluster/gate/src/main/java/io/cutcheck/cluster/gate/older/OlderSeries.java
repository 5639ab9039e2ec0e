package io.cutcheck.cluster.gate.older;

import static io.cutcheck.cluster.gate.history.OlderNights.SURGE;

import io.cutcheck.cluster.catalog.gate.BugRecord;
import io.cutcheck.cluster.catalog.gate.Rate;
import io.cutcheck.cluster.gate.history.FisherTest;
import io.cutcheck.cluster.gate.history.News;
import io.cutcheck.view.issues.NightFailures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * How often some failures of one question came on a line's nights, and whether {@link OlderRule}
 * takes a further batch for news beside that. The <i>spell</i> is the nights from the last news on.
 */
final class OlderSeries {
  private static final double CHANCE_OF_ABSENCE = 0.01;

  /** At each place, the sum of the nights before it. The first night has the failures. */
  private final List<Rate> sums = new ArrayList<>(List.of(Rate.NONE));

  /** The same, as if the runs that a failing night left undecided had failed too, as they may. */
  private final List<Rate> sumsAtWorst = new ArrayList<>(List.of(Rate.NONE));

  /** The nights that lack the failures, but can't say that they had ended. */
  private Rate unsure = Rate.NONE;

  private final BitSet news = new BitSet();
  private int spell;

  /**
   * Takes in the next night, on which they came at this rate, and which has so many runs in all.
   */
  void add(Rate rate, int runs, boolean isTelling, boolean wasNews) {
    if (rate.failed() > 0 || !isEmpty() && isTelling) {
      // A night has the count of the version that decided most. Another may have found these.
      int undecided = Math.max(0, runs - rate.runs() - rate.failed());
      sumsAtWorst.add(sumsAtWorst.getLast().plus(rate).plus(new Rate(undecided, undecided)));
      news.set(size(), wasNews);
      spell = wasNews ? size() : spell;
      sums.add(sums.getLast().plus(rate));
    } else if (!isEmpty()) {
      unsure = unsure.plus(rate);
    }
  }

  boolean isEmpty() {
    return size() == 0;
  }

  /** Empty if the nights excuse it, or it has no failure. */
  Optional<News> judge(Rate now) {
    if (now.failed() == 0) {
      return Optional.empty();
    }
    if (isEmpty()) {
      return Optional.of(News.NEW);
    }
    return isBack(now)
        ? Optional.of(News.BACK)
        : Optional.of(News.ESCALATING).filter(_ -> surges(now));
  }

  /** The most runs that had the failures on one night. */
  int peak() {
    return IntStream.range(0, size()).map(at -> night(at).failed()).max().orElse(0);
  }

  Rate firstNight() {
    return isEmpty() ? Rate.NONE : night(0);
  }

  /** The rate of the spell's first nights. */
  Rate firstWeek() {
    return sum(spell, Math.min(size(), spell + BugRecord.WEEK));
  }

  /** That of its last, as if they had one failure at least. */
  Rate lastWeek() {
    Rate last = sum(Math.max(spell, size() - BugRecord.WEEK), size());
    return isEmpty() || last.failed() > 0 ? last : new Rate(1, Math.max(1, last.runs()));
  }

  /** Whether the line has been told of a rate far above this one, and is still there. */
  boolean hasOutgrown(Rate rate) {
    return !isEmpty() && night(spell).isFarAbove(rate) && night(size() - 1).isFarAbove(rate);
  }

  /**
   * It is held against the spell's first nights, so that a rate can't creep up, and against its
   * last, so that what was mostly fixed can't return.
   */
  boolean surges(Rate now) {
    return IntStream.range(spell, size())
            .anyMatch(
                at -> SURGE.exceeds(now, sum(spell, at + 1)) || SURGE.exceeds(now, sum(at, size())))
        || !isEmpty() && isUnprecedented(now);
  }

  /**
   * A night of under half the usual size says little of a rate. It sets no precedent, but as the
   * last news for twice its failing runs.
   */
  private boolean isUnprecedented(Rate now) {
    Rate all = sums.getLast();
    return IntStream.range(0, size())
            .mapToObj(this::night)
            .filter(night -> 2L * night.runs() * size() >= all.runs())
            .allMatch(now::isFarAbove)
        && (now.isFarAbove(night(spell)) || now.failed() > 2 * night(spell).failed())
        && SURGE.exceeds(now, all.plus(unsure));
  }

  /** A return in a few runs may not tell, so each absence of the spell is judged again. */
  boolean isBack(Rate now) {
    long absences =
        IntStream.range(1, spell)
            .filter(at -> night(at - 1).failed() == 0 && night(at).failed() > 0 && !news.get(at))
            .count();
    int gone = spell + 1;
    for (int end = gone; end <= size(); end++) {
      if (end < size() && night(end).failed() == 0) {
        continue;
      }
      if (gone < end) {
        // A flaky bug skips nights again and again. All its absences get under twice the first's.
        absences++;
        double chance = CHANCE_OF_ABSENCE / absences / absences;
        Rate before = sumsAtWorst.get(gone).minus(sumsAtWorst.get(spell));
        if (!NightFailures.isRare(now.failed(), now.runs())
                && Math.pow(1 - before.share(), sum(gone, end).runs()) < chance
            || new FisherTest(chance).isUnlikely(sum(spell, gone), sum(gone, end))
            || isTooLong(gone, end, now, chance)) {
          return true;
        }
      }
      gone = end + 1;
    }
    return false;
  }

  /**
   * Whether failures that fell evenly on the nights around the absence would seldom have missed it.
   * Two of them say nothing, since the nights were chosen to begin and end with one.
   */
  private boolean isTooLong(int gone, int end, Rate now, double chance) {
    Rate after = sum(end, size()).plus(now);
    for (int start = gone - 1; start >= 0 && night(start).failed() > 0; start--) {
      Rate around = sum(start, gone).plus(after);
      if (new FisherTest(chance).isUnlikely(around.minus(new Rate(2, 2)), sum(gone, end))) {
        return true;
      }
    }
    return false;
  }

  private int size() {
    return sums.size() - 1;
  }

  private Rate night(int at) {
    return sum(at, at + 1);
  }

  private Rate sum(int from, int before) {
    return sums.get(before).minus(sums.get(from));
  }
}

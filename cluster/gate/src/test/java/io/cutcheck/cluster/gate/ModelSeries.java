package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.ModelRate.sum;

import java.util.ArrayList;
import java.util.List;

/** What the {@link GateModel} calls new, back and escalating, for one series of nights. */
final class ModelSeries {
  private final List<ModelRate> nights = new ArrayList<>();
  private final List<ModelRate> withShortOnes = new ArrayList<>();
  private int lastNews;
  private int skips;
  private int skipsAtLastNews;

  void addFailing(ModelRate rate, boolean wasNews) {
    if (wasNews) {
      lastNews = nights.size();
      skipsAtLastNews = skips;
    } else if (!nights.isEmpty() && nights.getLast().failed() == 0) {
      skips++;
    }
    nights.add(rate);
    withShortOnes.add(rate);
  }

  void addClean(ModelRate rate, boolean whole) {
    if (!nights.isEmpty()) {
      withShortOnes.add(rate);
      nights.addAll(whole ? List.of(rate) : List.of());
    }
  }

  boolean isNews(ModelRate now) {
    return now.failed() > 0 && (nights.isEmpty() || surges(now) || isBack(now));
  }

  ModelRate firstWeek() {
    return sum(nights.stream().skip(lastNews).limit(7).toList());
  }

  ModelRate lastWeek() {
    ModelRate last = sum(nights.stream().skip(Math.max(lastNews, nights.size() - 7)).toList());
    return nights.isEmpty() ? last : new ModelRate(Math.max(1, last.failed()), last.runs());
  }

  boolean hasOutgrown(ModelRate mute) {
    return !nights.isEmpty()
        && nights.get(lastNews).isFarAbove(mute)
        && nights.getLast().isFarAbove(mute);
  }

  boolean surges(ModelRate now) {
    for (int at = lastNews; at < nights.size(); at++) {
      if (now.exceeds(sum(nights.subList(lastNews, at + 1)), 0.001)
          || now.exceeds(sum(nights.subList(at, nights.size())), 0.001)) {
        return true;
      }
    }
    double usual = (double) sum(nights).runs() / nights.size();
    return now.exceeds(sum(withShortOnes), 0.001)
        && nights.stream().allMatch(it -> it.runs() < usual / 2 || now.isFarAbove(it))
        && (now.isFarAbove(nights.get(lastNews))
            || now.failed() > 2 * nights.get(lastNews).failed());
  }

  boolean isBack(ModelRate now) {
    var all = new ArrayList<>(nights);
    all.add(now);
    int absences = skipsAtLastNews;
    for (int gone = lastNews + 1; gone < nights.size(); gone++) {
      if (all.get(gone).failed() > 0 || all.get(gone - 1).failed() == 0) {
        continue;
      }
      absences++;
      double chance = 0.01 / absences / absences;
      ModelRate absent = sum(all.stream().skip(gone).takeWhile(it -> it.failed() == 0).toList());
      ModelRate before = sum(all.subList(lastNews, gone));
      if (before.isUnlikelyBeside(absent, chance)
          || !now.isRare() && Math.pow(1 - before.share(), absent.runs()) < chance) {
        return true;
      }
      for (int start = gone - 1; start >= 0 && all.get(start).failed() > 0; start--) {
        ModelRate around = sum(all.subList(start, all.size()));
        if (new ModelRate(around.failed() - 2, around.runs() - absent.runs() - 2)
            .isUnlikelyBeside(absent, chance)) {
          return true;
        }
      }
    }
    return false;
  }
}

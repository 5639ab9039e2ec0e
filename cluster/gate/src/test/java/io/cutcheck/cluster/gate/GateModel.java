package io.cutcheck.cluster.gate;

import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The rule of docs/issues.md, written plainly, for batches that decide what they are asked. It
 * shares no code with the gate.
 *
 * @param nights the line's, before tonight
 * @param mutes for each, the rates of its fingerprints on this line
 * @param merges the fingerprints that people have called one bug, for each such bug
 */
record GateModel(
    List<Recorded> nights, List<Map<Fingerprint, ModelRate>> mutes, List<Set<Fingerprint>> merges) {
  private static final List<Integer> LIMITS = List.of(Integer.MAX_VALUE, 4, 16, 64, 256);

  /** A batch. Its questions are the letters of {@code asked}. */
  record Sent(int runs, boolean whole, String asked, Map<Fingerprint, Integer> failing) {
    ModelRate rate(Collection<Fingerprint> prints) {
      return new ModelRate(prints.stream().mapToInt(it -> failing.getOrDefault(it, 0)).sum(), runs);
    }
  }

  /**
   * The gate fails if any is {@code told}. What is neither that nor {@code old} is withheld, and
   * shows a later surge unless it is {@code open} again.
   */
  record Recorded(Sent batch, Set<Fingerprint> told, Set<Fingerprint> old, Set<Fingerprint> open) {
    /** For the next batch of its name, what it failed on says nothing, alone or in a sum. */
    Recorded retried() {
      return new Recorded(batch, Set.of(), old, told);
    }

    boolean reports(Fingerprint print) {
      return told.contains(print) || old.contains(print);
    }
  }

  Recorded judge(Sent now) {
    var news = new HashSet<Fingerprint>();
    var excused = new HashSet<Fingerprint>();
    for (String question : now.asked.split("")) {
      judge(now, question, news, excused);
    }
    Set<Fingerprint> all = now.failing.keySet();
    return new Recorded(
        now,
        where(all, it -> news.contains(it) && !excused.contains(it)),
        where(all, it -> !news.contains(it)),
        Set.of());
  }

  private void judge(Sent now, String question, Set<Fingerprint> news, Set<Fingerprint> excused) {
    Predicate<Fingerprint> ours = it -> it.question().equals(question);
    Predicate<Fingerprint> unmuted = it -> !isMuted(it);
    Predicate<Fingerprint> reported = it -> nights.stream().anyMatch(night -> night.reports(it));
    // Each fingerprint alone; then those that came on one night, and with the older ones; then all
    // of the question's, and its rarer ones.
    news.addAll(where(now.failing.keySet(), ours.and(it -> isNews(now, question, Set.of(it)))));
    var known = new HashSet<Fingerprint>();
    for (Recorded night : nights) {
      Set<Fingerprint> first =
          where(night.batch.failing.keySet(), ours.and(night::reports).and(known::add));
      holdToLine(now, question, first, ModelSeries::isBack, news);
      holdToLine(now, question, first, ModelSeries::surges, news);
      holdToLine(now, first, some -> risen(now, question, some, false), news);
      if (now.rate(first).failed() > 0) {
        holdToLine(now, question, known, ModelSeries::isBack, news);
      }
    }
    for (int limit : LIMITS) {
      Predicate<Fingerprint> rare =
          it -> nights.stream().allMatch(n -> !n.reports(it) || n.batch.failing.get(it) < limit);
      holdToLine(now, question, where(known, rare), ModelSeries::surges, news);
    }
    holdToLine(now, known, some -> risen(now, question, some, false), news);

    var rates = new HashMap<Fingerprint, ModelRate>();
    mutes.forEach(rates::putAll);
    Set<Fingerprint> muted = where(rates.keySet(), ours);
    excused.addAll(muted);
    // Likewise each muted one alone; then those of one mute; then all.
    var mutedGroups = new ArrayList<>(muted.stream().map(Set::of).toList());
    mutes.forEach(mute -> mutedGroups.add(where(mute.keySet(), ours)));
    mutedGroups.add(muted);
    for (Set<Fingerprint> group : mutedGroups) {
      for (int limit : LIMITS) {
        Set<Fingerprint> rare = where(group, it -> rates.get(it).failed() < limit);
        Set<Fingerprint> quiet = where(rare, it -> excused.contains(it) || !news.contains(it));
        holdToMute(now, question, quiet, rates, news, excused);
      }
      Set<Fingerprint> quiet = where(group, it -> excused.contains(it) || !news.contains(it));
      holdEachToMute(now, question, quiet, rates, news, excused);
    }
    for (Set<Fingerprint> merge : merges) {
      Set<Fingerprint> its = where(merge, ours.and(reported.or(unmuted)));
      boolean accuses = series(question, its, true).isNews(now.rate(its));
      excused.addAll(
          accuses || isNews(now, question, its) ? Set.of() : where(its, reported.negate()));
    }
  }

  private boolean isMuted(Fingerprint print) {
    return mutes.stream().anyMatch(mute -> mute.containsKey(print));
  }

  private void holdToLine(
      Sent now,
      String question,
      Set<Fingerprint> group,
      BiPredicate<ModelSeries, ModelRate> isNews,
      Set<Fingerprint> news) {
    holdToLine(
        now,
        group,
        some -> isNews.test(series(question, some, false), now.rate(some)) ? some : Set.of(),
        news);
  }

  private void holdToLine(
      Sent now,
      Set<Fingerprint> group,
      UnaryOperator<Set<Fingerprint>> accused,
      Set<Fingerprint> news) {
    for (boolean withMuted : List.of(false, true)) {
      Set<Fingerprint> quiet =
          where(group, it -> !news.contains(it) && (withMuted || !isMuted(it)));
      if (now.rate(quiet).failed() > 0) {
        news.addAll(
            where(
                accused.apply(quiet),
                it -> isMuted(it) == withMuted && now.failing.containsKey(it)));
      }
    }
  }

  /** Beside the first seven nights since each was news, or the last seven. */
  private Set<Fingerprint> risen(
      Sent now, String question, Set<Fingerprint> group, boolean withWithheld) {
    Function<Fingerprint, ModelSeries> own = it -> series(question, Set.of(it), withWithheld);
    Set<Fingerprint> risen = risen(now, group, own.andThen(ModelSeries::firstWeek));
    risen.addAll(risen(now, group, own.andThen(ModelSeries::lastWeek)));
    return risen;
  }

  /** For each height, those that are so high, if they are too many and have surely changed. */
  private static Set<Fingerprint> risen(
      Sent now, Set<Fingerprint> group, Function<Fingerprint, ModelRate> before) {
    Function<Fingerprint, ModelRate> rate = it -> now.rate(Set.of(it));
    Function<Fingerprint, Double> chance = it -> rate.apply(it).chanceAt(before.apply(it).share());
    Set<Fingerprint> above = where(group, it -> rate.apply(it).isFarAbove(before.apply(it)));
    var risen = new HashSet<Fingerprint>();
    for (Fingerprint least : above) {
      double height = chance.apply(least);
      Set<Fingerprint> high = where(above, it -> chance.apply(it) <= height);
      double odds =
          high.stream()
              .mapToDouble(it -> rate.apply(it).oddsOfChangeFrom(before.apply(it)))
              .reduce(1, (one, other) -> one * other);
      if (group.size() > 1
          && odds > 1000
          && new ModelRate(high.size(), group.size()).chanceAt(height) < 0.001) {
        risen.addAll(high);
      }
    }
    return risen;
  }

  private void holdEachToMute(
      Sent now,
      String question,
      Set<Fingerprint> prints,
      Map<Fingerprint, ModelRate> mute,
      Set<Fingerprint> news,
      Set<Fingerprint> excused) {
    Set<Fingerprint> surging = risen(now, question, prints, false);
    surging.addAll(risen(now, question, prints, true));
    surging.removeIf(it -> !now.rate(Set.of(it)).isFarAbove(mute.get(it)));
    Set<Fingerprint> beyond = risen(now, prints, mute::get);
    excused.removeAll(surging);
    excused.removeAll(beyond);
    news.addAll(surging);
    news.addAll(
        where(beyond, it -> !series(question, Set.of(it), false).hasOutgrown(mute.get(it))));
  }

  private void holdToMute(
      Sent now,
      String question,
      Set<Fingerprint> prints,
      Map<Fingerprint, ModelRate> mute,
      Set<Fingerprint> news,
      Set<Fingerprint> excused) {
    ModelRate rate = now.rate(prints);
    ModelRate limit = ModelRate.together(prints.stream().map(mute::get).toList());
    ModelSeries series = series(question, prints, false);
    boolean surges = series.surges(rate) || series(question, prints, true).surges(rate);
    if (rate.exceeds(limit, rate.isRare() ? 0.001 : 0.01) || rate.isFarAbove(limit) && surges) {
      excused.removeAll(prints);
      if (surges || !series.hasOutgrown(limit)) {
        news.addAll(where(prints, now.failing::containsKey));
      }
    }
  }

  private boolean isNews(Sent now, String question, Set<Fingerprint> prints) {
    return series(question, prints, false).isNews(now.rate(prints));
  }

  private ModelSeries series(String question, Set<Fingerprint> prints, boolean withWithheld) {
    var series = new ModelSeries();
    for (Recorded night : nights) {
      if (prints.stream().anyMatch(night.open::contains)) {
        continue;
      }
      ModelRate rate = night.batch.rate(withWithheld ? prints : where(prints, night::reports));
      if (rate.failed() > 0) {
        boolean told = prints.stream().anyMatch(night.told::contains);
        series.addFailing(rate, told && (prints.size() == 1 || series.isNews(rate)));
      } else if (night.batch.asked.contains(question) && night.batch.rate(prints).failed() == 0) {
        series.addClean(rate, night.batch.whole);
      }
    }
    return series;
  }

  /** An issue's rates as of the last of these batches that has it; none if none has. */
  static Map<Fingerprint, ModelRate> ratesOf(Set<Fingerprint> issue, List<Sent> batches) {
    var rates = new HashMap<Fingerprint, ModelRate>();
    for (Fingerprint print : issue) {
      var its =
          new ArrayList<>(
              batches.reversed().stream()
                  .dropWhile(it -> it.rate(issue).failed() == 0)
                  .filter(it -> it.asked.contains(print.question()))
                  .map(it -> it.rate(Set.of(print)))
                  .toList());
      boolean wasSeen = ModelRate.sum(its).failed() > 0;
      while (wasSeen && its.getLast().failed() == 0) {
        its.removeLast();
      }
      int count = 0;
      while (count < Math.min(7, its.size())
          && its.get(count).isLike(ModelRate.sum(its.subList(0, count)))) {
        count++;
      }
      ModelRate rate = ModelRate.sum(its.subList(0, count));
      if (rate.failed() > 0) {
        rates.put(print, rate);
      }
    }
    return rates;
  }

  static Set<Fingerprint> where(Collection<Fingerprint> prints, Predicate<Fingerprint> wanted) {
    return prints.stream().filter(wanted).collect(Collectors.toCollection(HashSet::new));
  }
}

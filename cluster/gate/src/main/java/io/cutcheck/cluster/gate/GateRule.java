package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.gate.FailureSeries.News;
import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Decides which of a batch's failures are excused. A failure is <i>news</i> unless its own nights
 * on the line excuse it, and <i>alarming</i> if it is news that no person's word excuses either.
 * How failures are grouped into issues has no part in that. Several ways of failing one question
 * are also judged together, which can only add alarms.
 */
final class GateRule {
  private static final int RARER = 4;

  private final BatchFailures tonight;
  private final LineHistory line;
  private final LineHistory seen;
  private final LineMutes mutes;
  private final Map<Fingerprint, News> news = new HashMap<>();
  private final Set<Fingerprint> muted = new HashSet<>();
  private final Set<Fingerprint> beyondMute = new HashSet<>();
  private final Set<Fingerprint> merged = new HashSet<>();

  /**
   * @param merges the ids of the fingerprints that people have called one bug, for each such bug
   */
  GateRule(
      BatchFailures tonight,
      LineHistory line,
      LineHistory seen,
      LineMutes mutes,
      Collection<Set<String>> merges) {
    this.tonight = tonight;
    this.line = line;
    this.seen = seen;
    this.mutes = mutes;
    List<Fingerprint> prints = tonight.runs().fingerprints();
    for (Fingerprint print : prints) {
      Rate now = tonight.rate(List.of(print));
      line.of(print).judge(now).ifPresent(why -> news.put(print, why));
      if (mutes.has(print)) {
        muted.add(print);
        holdToMute(List.of(print), line.of(print), seen.of(print));
      }
    }
    prints.stream().map(Fingerprint::question).distinct().forEach(it -> judgeTogether(it, merges));
    // What a night has beyond its limit may be anything.
    for (Fingerprint print : prints) {
      if (print.equals(print.withOtherReasons())) {
        news.put(print, News.NEW);
        muted.remove(print);
        merged.remove(print);
      }
    }
  }

  private void judgeTogether(String question, Collection<Set<String>> merges) {
    var reported = new ArrayList<Fingerprint>();
    for (Set<Fingerprint> cohort : line.cohorts(question)) {
      holdToLine(question, cohort, News.BACK);
      holdToLine(question, cohort, News.ESCALATING);
      holdToLine(cohort, News.ESCALATING, some -> thinSurge(line, some));
      reported.addAll(cohort);
      // These may be late ways of an older bug. But the end of a later bug says nothing of them.
      if (!tonights(cohort).isEmpty()) {
        holdToLine(question, reported, News.BACK);
      }
    }
    for (List<Fingerprint> some : withRarer(reported, it -> line.of(it).peak())) {
      holdToLine(question, some, News.ESCALATING);
    }
    holdToLine(reported, News.ESCALATING, some -> thinSurge(line, some));
    for (List<Fingerprint> ofOneMute : mutes.of(question)) {
      for (List<Fingerprint> some : withRarer(ofOneMute, it -> mutes.rate(it).failed())) {
        List<Fingerprint> quiet = some.stream().filter(it -> !isAlarming(it)).toList();
        if (quiet.size() > 1) {
          holdToMute(quiet, line.of(question, quiet), seen.of(question, quiet));
        }
      }
      holdEachToMute(ofOneMute.stream().filter(it -> !isAlarming(it)).toList());
    }
    merges.forEach(ids -> holdToMerge(question, reported, ids));
  }

  /**
   * All of them, and then those with under 4 runs, under 16, and so on. A common bug that fades
   * would else hide a surge that is spread over rare ones.
   */
  private static Set<List<Fingerprint>> withRarer(
      List<Fingerprint> prints, ToIntFunction<Fingerprint> runs) {
    var groups = new LinkedHashSet<>(List.of(prints));
    int most = prints.stream().mapToInt(runs).max().orElse(0);
    LongStream.iterate(RARER, limit -> limit <= most, limit -> limit * RARER)
        .mapToObj(limit -> prints.stream().filter(it -> runs.applyAsInt(it) < limit).toList())
        .forEach(groups::add);
    return groups;
  }

  /** By their sum. */
  private void holdToLine(String question, Collection<Fingerprint> prints, News kind) {
    holdToLine(
        prints,
        kind,
        some -> {
          FailureSeries series = line.of(question, some);
          Rate now = tonight.rate(some);
          return (kind == News.BACK ? series.isBack(now) : series.surges(now)) ? some : List.of();
        });
  }

  /**
   * What is news by itself is left out, so that it does not bring blame on the others. Nor does a
   * muted failure, but what only its mute excuses must be news.
   */
  private void holdToLine(
      Collection<Fingerprint> prints, News kind, UnaryOperator<List<Fingerprint>> accused) {
    for (boolean withMuted : List.of(false, true)) {
      List<Fingerprint> quiet =
          prints.stream().filter(it -> !isNews(it) && (withMuted || !mutes.has(it))).toList();
      Predicate<Fingerprint> blamed = it -> mutes.has(it) == withMuted;
      if (quiet.size() > 1 && tonights(quiet).stream().anyMatch(blamed)) {
        tonights(accused.apply(quiet)).stream().filter(blamed).forEach(it -> news.put(it, kind));
      }
    }
  }

  private List<Fingerprint> thinSurge(LineHistory history, List<Fingerprint> prints) {
    return Stream.concat(
            ThinSurge.among(prints, it -> history.of(it).firstWeek(), tonight).stream(),
            ThinSurge.among(prints, it -> history.of(it).lastWeek(), tonight).stream())
        .toList();
  }

  /** By their sum. */
  private void holdToMute(List<Fingerprint> prints, FailureSeries series, FailureSeries all) {
    Rate now = tonight.rate(prints);
    Rate mute = mutes.rate(prints);
    boolean surges = now.isFarAbove(mute) && (series.surges(now) || all.surges(now));
    if (surges || MuteRates.isBeyond(now, mute)) {
      tonights(prints).forEach(print -> exceedMute(print, surges || !series.hasOutgrown(mute)));
    }
  }

  private void holdEachToMute(List<Fingerprint> prints) {
    if (prints.size() > 1) {
      ThinSurge.among(prints, mutes::rate, tonight)
          .forEach(it -> exceedMute(it, !line.of(it).hasOutgrown(mutes.rate(it))));
      Stream.of(line, seen)
          .flatMap(history -> thinSurge(history, prints).stream())
          .filter(it -> tonight.rate(List.of(it)).isFarAbove(mutes.rate(it)))
          .forEach(it -> exceedMute(it, true));
    }
  }

  /** Going beyond a mute is news once. From then on the line's nights alone judge. */
  private void exceedMute(Fingerprint print, boolean isNews) {
    muted.remove(print);
    if (isNews) {
      news.putIfAbsent(print, News.ESCALATING);
      beyondMute.add(print);
    }
  }

  /**
   * A person has said that the fingerprints with these ids are one bug. Those that the line lacks
   * then share the nights, and so the rate, of those of their question that it has reported.
   */
  private void holdToMerge(String question, List<Fingerprint> reported, Set<String> ids) {
    List<Fingerprint> unseen =
        tonight.runs().fingerprints().stream()
            .filter(it -> it.question().equals(question) && news.get(it) == News.NEW)
            .filter(it -> !mutes.has(it) && ids.contains(it.id()))
            .toList();
    if (!unseen.isEmpty()) {
      var all = new ArrayList<>(unseen);
      reported.stream().filter(it -> ids.contains(it.id())).forEach(all::add);
      Rate now = tonight.rate(all);
      if (line.of(question, all).judge(now).isEmpty()
          && seen.of(question, all).judge(now).isEmpty()) {
        merged.addAll(unseen);
      }
    }
  }

  private List<Fingerprint> tonights(Collection<Fingerprint> prints) {
    return prints.stream().filter(print -> tonight.runs().count(print) > 0).toList();
  }

  boolean isNews(Fingerprint print) {
    return news.containsKey(print);
  }

  /** What is new or back may also have escalated beyond its mute. */
  boolean is(News kind, Fingerprint print) {
    return news.get(print) == kind || kind == News.ESCALATING && beyondMute.contains(print);
  }

  boolean isMuted(Fingerprint print) {
    return muted.contains(print);
  }

  boolean isAlarming(Fingerprint print) {
    return isNews(print) && !muted.contains(print) && !merged.contains(print);
  }
}

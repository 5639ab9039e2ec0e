package io.cutcheck.cluster.gate.older;

import static io.cutcheck.cluster.gate.history.OlderNights.SURGE;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.Rate;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.history.FisherTest;
import io.cutcheck.cluster.gate.history.LineBugs;
import io.cutcheck.cluster.gate.history.LineMutes;
import io.cutcheck.cluster.gate.history.News;
import io.cutcheck.view.issues.NightFailures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What {@link OlderRule} makes of one question's failures, each by itself and several together. */
final class OlderQuestion {
  private static final FisherTest BEYOND_MUTE = new FisherTest(0.01);
  private static final int RARER = 4;

  private final BatchFailures tonight;
  private final OlderHistory line;
  private final OlderHistory seen;
  private final LineMutes mutes;
  private final Map<Bug, News> news = new HashMap<>();
  private final Set<Bug> beyondMute = new HashSet<>();

  OlderQuestion(
      BatchFailures tonight,
      List<Bug> failing,
      OlderHistory line,
      OlderHistory seen,
      LineMutes mutes) {
    this.tonight = tonight;
    this.line = line;
    this.seen = seen;
    this.mutes = mutes;
    for (Bug bug : failing) {
      line.of(bug).judge(tonight.rate(List.of(bug))).ifPresent(why -> news.put(bug, why));
      if (mutes.has(bug)) {
        holdToMute(List.of(bug));
      }
    }
    holdToLineTogether();
    var groups = new LinkedHashSet<>(mutes.older());
    groups.add(mutes.older().stream().flatMap(List::stream).toList());
    for (List<Bug> group : groups) {
      holdToMuteTogether(group.stream().filter(failing.getFirst()::hasQuestionOf).toList());
    }
  }

  Optional<News> whyNews(Bug bug) {
    return Optional.ofNullable(news.get(bug));
  }

  boolean isBeyondMute(Bug bug) {
    return beyondMute.contains(bug);
  }

  /** Whether these are no news, taken as one bug. */
  boolean allowsMerged(List<Bug> bugs) {
    return Stream.of(line, seen).allMatch(it -> it.of(bugs).judge(tonight.rate(bugs)).isEmpty());
  }

  private void holdToLineTogether() {
    var reported = new ArrayList<Bug>();
    for (List<Bug> cohort : line.cohorts()) {
      holdSumToLine(cohort, News.BACK);
      holdSumToLine(cohort, News.ESCALATING);
      holdToLine(cohort, News.ESCALATING, some -> thinSurge(line, some));
      reported.addAll(cohort);
      // These may be late ways of an older bug. But the end of a later bug says nothing of them.
      if (!failing(cohort).isEmpty()) {
        holdSumToLine(reported, News.BACK);
      }
    }
    withRarer(reported, it -> line.of(it).peak()).forEach(it -> holdSumToLine(it, News.ESCALATING));
    holdToLine(reported, News.ESCALATING, some -> thinSurge(line, some));
  }

  /** All of them, and then those with under 4 runs, under 16, and so on. */
  private static Set<List<Bug>> withRarer(List<Bug> bugs, ToIntFunction<Bug> runs) {
    var groups = new LinkedHashSet<>(List.of(bugs));
    int most = bugs.stream().mapToInt(runs).max().orElse(0);
    LongStream.iterate(RARER, limit -> limit <= most, limit -> limit * RARER)
        .mapToObj(limit -> bugs.stream().filter(it -> runs.applyAsInt(it) < limit).toList())
        .forEach(groups::add);
    return groups;
  }

  private void holdSumToLine(List<Bug> bugs, News kind) {
    holdToLine(
        bugs,
        kind,
        some -> {
          OlderSeries series = line.of(some);
          Rate now = tonight.rate(some);
          return (kind == News.BACK ? series.isBack(now) : series.surges(now)) ? some : List.of();
        });
  }

  /** Neither what is news already nor what is muted brings blame on the others. */
  private void holdToLine(List<Bug> bugs, News kind, UnaryOperator<List<Bug>> accused) {
    for (boolean withMuted : List.of(false, true)) {
      List<Bug> quiet =
          bugs.stream()
              .filter(it -> !news.containsKey(it) && (withMuted || !mutes.has(it)))
              .toList();
      Predicate<Bug> blamed = it -> mutes.has(it) == withMuted;
      if (quiet.size() > 1 && failing(quiet).stream().anyMatch(blamed)) {
        failing(accused.apply(quiet)).stream().filter(blamed).forEach(it -> news.put(it, kind));
      }
    }
  }

  private List<Bug> thinSurge(OlderHistory history, List<Bug> bugs) {
    return Stream.concat(
            OlderThinSurge.among(bugs, it -> history.of(it).firstWeek(), tonight).stream(),
            OlderThinSurge.among(bugs, it -> history.of(it).lastWeek(), tonight).stream())
        .toList();
  }

  private void holdToMuteTogether(List<Bug> muted) {
    for (List<Bug> some : withRarer(muted, it -> mutedRate(it).failed())) {
      if (quiet(some).size() > 1) {
        holdToMute(quiet(some));
      }
    }
    List<Bug> quiet = quiet(muted);
    if (quiet.size() > 1) {
      OlderThinSurge.among(quiet, this::mutedRate, tonight)
          .forEach(it -> exceedMute(it, !line.of(it).hasOutgrown(mutedRate(it))));
      Stream.of(line, seen)
          .flatMap(history -> thinSurge(history, quiet).stream())
          .filter(it -> tonight.rate(List.of(it)).isFarAbove(mutedRate(it)))
          .forEach(it -> exceedMute(it, true));
    }
  }

  private void holdToMute(List<Bug> bugs) {
    Rate now = tonight.rate(bugs);
    Rate mute = Rate.ofAny(bugs.stream().map(this::mutedRate).toList());
    OlderSeries series = line.of(bugs);
    boolean surges = now.isFarAbove(mute) && (series.surges(now) || seen.of(bugs).surges(now));
    FisherTest chance = NightFailures.isRare(now.failed(), now.runs()) ? SURGE : BEYOND_MUTE;
    if (surges || chance.exceeds(now, mute)) {
      failing(bugs).forEach(bug -> exceedMute(bug, surges || !series.hasOutgrown(mute)));
    }
  }

  /** A bug that has reached the line since is held to the rate with which it came. */
  private Rate mutedRate(Bug bug) {
    Rate stated = mutes.allowance(List.of(bug)).one();
    return mutes.isUnmeasured(bug) ? stated.lower(seen.of(bug).firstNight()) : stated;
  }

  /** Going beyond a mute is news once. From then on the line's nights alone judge. */
  private void exceedMute(Bug bug, boolean isNews) {
    beyondMute.add(bug);
    if (isNews) {
      news.putIfAbsent(bug, News.ESCALATING);
    }
  }

  private List<Bug> quiet(List<Bug> muted) {
    return muted.stream().filter(it -> !news.containsKey(it) || !beyondMute.contains(it)).toList();
  }

  private List<Bug> failing(List<Bug> bugs) {
    return bugs.stream().filter(it -> tonight.runs().count(LineBugs.fingerprint(it)) > 0).toList();
  }
}

package io.cutcheck.cluster.gate.decision;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.BugRecord.State;
import io.cutcheck.cluster.catalog.gate.Rate;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.history.AllowedRates;
import io.cutcheck.cluster.gate.history.ErrorBudget;
import io.cutcheck.cluster.gate.history.FisherTest;
import io.cutcheck.cluster.gate.history.LineBugs;
import io.cutcheck.cluster.gate.history.LineMutes;
import io.cutcheck.cluster.gate.history.News;
import io.cutcheck.cluster.gate.older.OlderRule;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The gate's rule. A failure is <i>news</i> unless its bug is open on the line and within its
 * allowance, and <i>alarming</i> if it is news that no mute or merge excuses either. Nothing
 * excuses what is resolved. How failures are grouped into issues has no part in that. {@link
 * ErrorBudget} counts the tests that are made here. What rests on records from before 4.0 must also
 * pass {@link OlderRule}.
 */
final class GateDecision {
  private final BatchFailures tonight;
  private final LineBugs line;
  private final LineMutes mutes;
  private final OlderRule older;
  private final Predicate<Bug> resolved;
  private final ErrorBudget budget;
  private final RateLimits limits;
  private final Map<Bug, News> news = new HashMap<>();
  private final Set<Bug> returned = new HashSet<>();
  private final Set<Bug> muted = new HashSet<>();
  private final Set<Bug> beyondMute = new HashSet<>();
  private final Set<Bug> merged = new HashSet<>();

  /**
   * @param resolved whether a resolution forbids to excuse a bug
   * @param merges the ids of the fingerprints that people have called one bug, for each such bug
   */
  GateDecision(
      BatchFailures tonight,
      LineBugs line,
      LineMutes mutes,
      Predicate<Bug> resolved,
      Collection<Set<String>> merges,
      OlderRule older) {
    this.older = older;
    this.resolved = resolved;
    this.tonight = tonight;
    this.line = line;
    this.mutes = mutes;
    budget = ErrorBudget.among(Stream.concat(line.open(), mutes.bugs()));
    limits = new RateLimits(tonight, line, mutes, budget);
    tonight.runs().fingerprints().stream()
        .map(tonight::bugOf)
        .collect(Collectors.groupingBy(Bug::question))
        .forEach((_, failing) -> judge(failing, merges));
  }

  /** Of one question. */
  private void judge(List<Bug> failing, Collection<Set<String>> merges) {
    Bug some = failing.getFirst();
    List<Bug> open = line.open().filter(some::hasQuestionOf).toList();
    for (Bug bug : failing) {
      if (resolved.test(bug)) {
        returned.add(bug);
        news.put(bug, News.BACK);
        continue;
      }
      whyNews(bug).ifPresent(why -> news.put(bug, why));
      if (mutes.has(bug) && !isOverflow(bug)) {
        (exceeds(bug, limits.ofMute(bug)) ? beyondMute : muted).add(bug);
      }
    }
    merges.forEach(ids -> holdToMerge(failing, open, ids));
    holdTogether(
        limits.mutedWith(some),
        mutes::allowance,
        bug -> {
          muted.remove(bug);
          beyondMute.add(bug);
        });
    mutes.ofAnyCause(some).ifPresent(allowance -> holdToAnyCause(failing, allowance));
    for (boolean covered : List.of(false, true)) {
      holdTogether(
          limits.openWith(some, covered), line::allowance, bug -> news.put(bug, News.ESCALATING));
    }
    failing.forEach(this::holdToOlderRule);
  }

  private void holdToOlderRule(Bug bug) {
    older.whyNews(bug).ifPresent(why -> news.putIfAbsent(bug, why));
    if (older.isBeyondMute(bug)) {
      muted.remove(bug);
      beyondMute.add(bug);
    }
  }

  private Optional<News> whyNews(Bug bug) {
    if (isOverflow(bug) || line.state(bug) == State.UNREPORTED) {
      return Optional.of(News.NEW);
    }
    if (line.state(bug) != State.OPEN) {
      return Optional.of(News.BACK);
    }
    return Optional.of(News.ESCALATING).filter(_ -> exceeds(bug, limits.ofLine(bug)));
  }

  private boolean exceeds(Bug bug, RateLimits.Limit limit) {
    return limit.chance().exceeds(tonight.rate(List.of(bug)), limit.rates());
  }

  /** What a batch has beyond its limit on fingerprints may be anything. */
  private static boolean isOverflow(Bug bug) {
    Fingerprint print = LineBugs.fingerprint(bug);
    return print.equals(print.withOtherReasons());
  }

  /** A surge may be spread over many, and others of the question may fade meanwhile. */
  private void holdTogether(
      List<Bug> bugs, Function<List<Bug>, AllowedRates> allowance, Consumer<Bug> blame) {
    if (bugs.size() < 2) {
      return;
    }
    blameIf(some -> exceeds(some, allowance), bugs, blame);
    for (Function<AllowedRates, Rate> count : AllowedRates.COUNTS) {
      Function<List<Bug>, Rate> allowed = allowance.andThen(count);
      Collection<List<Bug>> bands = bands(bugs, allowed);
      FisherTest chance = budget.ofBand(bands.size());
      for (List<Bug> band : bands) {
        blameIf(some -> chance.exceeds(tonight.rate(some), allowed.apply(some)), band, blame);
      }
    }
  }

  /**
   * Those that are about as common: with 1 to 3 failures, 4 to 15, and so on. That counts the batch
   * and the allowance together, which Fisher's test takes as given, so the choice biases no test.
   */
  private Collection<List<Bug>> bands(List<Bug> bugs, Function<List<Bug>, Rate> allowed) {
    Map<Integer, List<Bug>> bands = new TreeMap<>();
    for (Bug bug : bugs) {
      int failures = tonight.rate(List.of(bug)).failed() + allowed.apply(List.of(bug)).failed();
      bands
          .computeIfAbsent(Integer.numberOfLeadingZeros(failures) / 2, _ -> new ArrayList<>())
          .add(bug);
    }
    bands.values().removeIf(band -> band.size() == 1 || band.size() == bugs.size());
    return bands.values();
  }

  /** Those that are alarming already bring no blame on the rest. */
  private void blameIf(Predicate<List<Bug>> exceed, List<Bug> bugs, Consumer<Bug> blame) {
    if (exceed.test(bugs)) {
      List<Bug> quiet = bugs.stream().filter(bug -> !isAlarming(bug)).toList();
      if (!quiet.isEmpty() && exceed.test(quiet)) {
        quiet.stream().filter(bug -> tonight.rate(List.of(bug)).failed() > 0).forEach(blame);
      }
    }
  }

  private void holdToAnyCause(List<Bug> failing, AllowedRates allowance) {
    boolean isBeyond = budget.ofRate(failing.getFirst()).exceeds(tonight.rate(failing), allowance);
    failing.stream()
        .filter(it -> !returned.contains(it))
        .forEach((isBeyond ? beyondMute : muted)::add);
  }

  /** Those that the line has never reported share the allowance of the open ones. */
  private void holdToMerge(List<Bug> failing, List<Bug> open, Set<String> ids) {
    List<Bug> unreported =
        failing.stream()
            .filter(it -> news.get(it) == News.NEW && !isOverflow(it) && !mutes.has(it))
            .filter(it -> ids.contains(idOf(it)))
            .toList();
    if (unreported.isEmpty()) {
      return;
    }
    var all = new ArrayList<>(open.stream().filter(it -> ids.contains(idOf(it))).toList());
    if (!all.isEmpty()) {
      AllowedRates allowance = line.allowance(all);
      all.addAll(unreported);
      if (allowance.lower().runs() > 0
          && !exceeds(all, _ -> allowance)
          && older.allowsMerged(all)) {
        merged.addAll(unreported);
      }
    }
  }

  private boolean exceeds(List<Bug> bugs, Function<List<Bug>, AllowedRates> allowance) {
    return limits.chanceOf(bugs).exceeds(tonight.rate(bugs), allowance.apply(bugs));
  }

  private static String idOf(Bug bug) {
    return LineBugs.fingerprint(bug).id();
  }

  private boolean isAlarming(Bug bug) {
    return news.containsKey(bug) && !muted.contains(bug) && !merged.contains(bug);
  }

  boolean isAlarming(Fingerprint print) {
    return isAlarming(tonight.bugOf(print));
  }

  boolean isNews(Fingerprint print) {
    return news.containsKey(tonight.bugOf(print));
  }

  /** What is new or back may also have escalated beyond its mute. */
  boolean is(News kind, Fingerprint print) {
    Bug bug = tonight.bugOf(print);
    return news.get(bug) == kind || kind == News.ESCALATING && beyondMute.contains(bug);
  }

  boolean isMuted(Fingerprint print) {
    return muted.contains(tonight.bugOf(print));
  }

  /** In the wordings that the batch was asked. */
  Stream<State> states(List<Fingerprint> prints) {
    return asked(prints).map(line::state);
  }

  /** Of all of these together that the line or a mute excuses. */
  Optional<Issue.Allowance> allowance(List<Fingerprint> prints) {
    return limits.describe(excusable(prints));
  }

  /** Those that the line or a mute would excuse at some rate. */
  List<Bug> excusable(List<Fingerprint> prints) {
    return asked(prints)
        .filter(bug -> line.state(bug) == State.OPEN || mutes.covers(bug))
        .filter(bug -> !resolved.test(bug))
        .toList();
  }

  private Stream<Bug> asked(List<Fingerprint> prints) {
    return prints.stream()
        .filter(it -> tonight.asked().containsKey(it.question()))
        .map(tonight::bugOf);
  }
}

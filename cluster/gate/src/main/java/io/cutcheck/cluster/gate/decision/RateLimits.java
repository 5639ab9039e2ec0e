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
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The limits to which a batch's failures are held, and what those come to for a whole issue. */
final class RateLimits {
  /** An allowance, and the level at which failures are held to it. */
  record Limit(AllowedRates rates, FisherTest chance) {}

  private final BatchFailures tonight;
  private final LineBugs line;
  private final LineMutes mutes;
  private final ErrorBudget budget;
  private final Map<Bug, FisherTest> ofCommonest = new HashMap<>();

  RateLimits(BatchFailures tonight, LineBugs line, LineMutes mutes, ErrorBudget budget) {
    this.tonight = tonight;
    this.line = line;
    this.mutes = mutes;
    this.budget = budget;
    line.open()
        .filter(bug -> !mutes.covers(bug) && line.hasOneCount(bug))
        .collect(Collectors.groupingBy(bug -> List.of(bug.question(), bug.wording())))
        .forEach((_, young) -> favourCommonest(young));
  }

  private void favourCommonest(List<Bug> young) {
    Bug commonest =
        Collections.max(
            young,
            Comparator.<Bug>comparingDouble(bug -> line.record(bug).first().share())
                .thenComparing(Bug::key));
    ofCommonest.put(commonest, budget.ofCommonest(commonest, young.size()));
  }

  Limit ofLine(Bug bug) {
    return new Limit(
        line.allowance(List.of(bug)), ofCommonest.getOrDefault(bug, budget.ofRate(bug)));
  }

  Limit ofMute(Bug bug) {
    return new Limit(mutes.allowance(List.of(bug)), budget.ofRate(bug));
  }

  FisherTest chanceOf(List<Bug> bugs) {
    return bugs.size() == 1 ? budget.ofRate(bugs.getFirst()) : budget.ofJointRate();
  }

  /**
   * The open bugs of a question that are tested together. A muted one that rises must not bring
   * blame on the others.
   */
  List<Bug> openWith(Bug some, boolean muted) {
    return line.open()
        .filter(bug -> some.hasQuestionOf(bug) && mutes.covers(bug) == muted)
        .filter(bug -> line.record(bug).firstNights() > 0)
        .toList();
  }

  /** Likewise those that are held to their mutes together. */
  List<Bug> mutedWith(Bug some) {
    return mutes.bugs().filter(some::hasQuestionOf).filter(mutes::has).toList();
  }

  /**
   * Of an issue's bugs that have allowances. However its runs are spread over them, the gate fails
   * if there are as many as this says.
   */
  Optional<Issue.Allowance> describe(List<Bug> bugs) {
    if (bugs.isEmpty()) {
      return Optional.empty();
    }
    Map<String, List<Bug>> byQuestion =
        bugs.stream()
            .collect(Collectors.groupingBy(Bug::question, TreeMap::new, Collectors.toList()));
    List<Bug> commonest =
        Collections.max(
            byQuestion.values(), Comparator.comparing(this::allowed, Rate.LOWEST_FIRST));
    long least = 1;
    for (List<Bug> ofQuestion : byQuestion.values()) {
      for (List<Bug> alike :
          ofQuestion.stream().collect(Collectors.groupingBy(mutes::covers)).values()) {
        least += mostExcused(alike);
      }
    }
    int runs = runsOf(commonest.getFirst());
    Rate allowed = allowed(commonest);
    return Optional.of(
        new Issue.Allowance(
            commonest.getFirst().question(),
            bugs.size() == 1 ? bugs.getFirst().key() : null,
            allowed.failed(),
            allowed.runs(),
            least <= runs ? Integer.valueOf((int) least) : null,
            least <= runs ? Double.valueOf((double) least / runs) : null));
  }

  /** Of one question. */
  private Rate allowed(List<Bug> bugs) {
    Rate apart =
        Rate.ofAny(
            bugs.stream()
                .map(bug -> highest(limits(List.of(bug), false)))
                .filter(it -> it.runs() > 0)
                .toList());
    return mutes
        .ofAnyCause(bugs.getFirst())
        .map(AllowedRates::lower)
        .filter(any -> Rate.LOWEST_FIRST.compare(any, apart) > 0 || apart.runs() == 0)
        .orElse(apart);
  }

  private static Rate highest(List<Limit> limits) {
    return limits.stream().map(it -> it.rates.lower()).max(Rate.LOWEST_FIRST).orElse(Rate.NONE);
  }

  /** Of bugs of one question, of which a mute covers all or none. */
  private long mostExcused(List<Bug> bugs) {
    int runs = runsOf(bugs.getFirst());
    long apart = bugs.stream().mapToLong(bug -> mostWithin(limits(List.of(bug), true), runs)).sum();
    boolean areTestedTogether =
        bugs.size() > 1
            && bugs.stream().allMatch(bug -> !isOpen(bug) || line.record(bug).firstNights() > 0);
    return areTestedTogether ? Math.min(apart, mostWithin(limits(bugs, true), runs)) : apart;
  }

  private static int mostWithin(List<Limit> limits, int runs) {
    return limits.stream()
        .mapToInt(it -> it.chance.leastExceeding(runs, it.rates).orElse(runs + 1) - 1)
        .max()
        .orElseThrow();
  }

  /** Those of one bug, or of the groups that several are tested in. Failures must exceed each. */
  private List<Limit> limits(List<Bug> bugs, boolean withAnyCause) {
    Bug some = bugs.getFirst();
    var all = new ArrayList<Limit>();
    if (bugs.stream().anyMatch(this::isOpen)) {
      all.add(
          bugs.size() == 1
              ? ofLine(some)
              : joint(openWith(some, mutes.covers(some)), line::allowance));
    }
    if (bugs.stream().anyMatch(mutes::has)) {
      all.add(bugs.size() == 1 ? ofMute(some) : joint(mutedWith(some), mutes::allowance));
    }
    mutes
        .ofAnyCause(some)
        .filter(_ -> withAnyCause)
        .ifPresent(it -> all.add(new Limit(it, budget.ofRate(some))));
    return all;
  }

  private Limit joint(List<Bug> group, Function<List<Bug>, AllowedRates> allowance) {
    return new Limit(allowance.apply(group), chanceOf(group));
  }

  private boolean isOpen(Bug bug) {
    return line.state(bug) == State.OPEN;
  }

  private int runsOf(Bug bug) {
    return tonight.rate(List.of(bug)).runs();
  }
}

package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.Rate;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** How often each bug came on one night, in every wording that the night was asked. */
public final class NightRates {
  private final Night night;
  private final Map<List<String>, Night.Asked> asked = new HashMap<>();
  private final Map<Bug, Integer> seen = new LinkedHashMap<>();
  private final Map<Bug, Night.Reported> reported = new HashMap<>();
  private final Set<Bug> news = new HashSet<>();

  public NightRates(Night night) {
    this.night = night;
    night.questions().forEach(it -> asked.put(List.of(it.question(), it.wording()), it));
    night.seen().forEach(it -> seen.merge(it.bug(), it.runs(), Math::max));
    night.seen().filter(Night.Reported::news).forEach(it -> news.add(it.bug()));
    night.reported().forEach(it -> reported.put(it.bug(), it));
  }

  /** Takes these for failures that it has seen and not reported. */
  void withhold(Predicate<Night.Reported> doubtful) {
    reported.values().removeIf(doubtful);
  }

  Night night() {
    return night;
  }

  /** Whether it has recorded that its absence closes the bug. */
  boolean closes(Bug bug) {
    return !isOlder() && night.closes().contains(bug);
  }

  /** Whether it is the record of that very batch, and has not failed on the bug. */
  boolean hasExcused(Bug bug, NightRates batch) {
    return night.runs() == batch.runs()
        && (night.logs() == null
            || batch.night.logs() == null
            || night.logs().equals(batch.night.logs()))
        && rate(bug).failed() == batch.rate(bug).failed()
        && !reportsAsNews(bug);
  }

  public int runs() {
    return night.runs();
  }

  /** Whether 3.0 or 3.1 has recorded it. */
  boolean isOlder() {
    return night.closes() == null;
  }

  /** Whether it may seem to report what was only excused, as those of 3.0 do. */
  public boolean isDoubtful() {
    return night.withheld() == null;
  }

  /** Reported or not. */
  public Set<Bug> bugs() {
    return seen.keySet();
  }

  public boolean reports(Bug bug) {
    return reported.containsKey(bug);
  }

  public boolean reportsAsNews(Bug bug) {
    return reports(bug) && reported.get(bug).news();
  }

  /** Some of the runs that have a bug which it reports. */
  List<Integer> sampleOf(Bug bug) {
    return reported.get(bug).sample();
  }

  boolean withholds(Bug bug) {
    return seen.containsKey(bug) && !reports(bug);
  }

  /** Whether an earlier attempt at tonight has failed on it, so that it is to be judged afresh. */
  public boolean isRetried(Bug bug) {
    return withholds(bug) && !news.contains(bug);
  }

  boolean asks(Bug bug) {
    return question(bug) != null;
  }

  /** Whether it is whole, and has decided the bug's question in most runs. */
  boolean measures(Bug bug) {
    return night.whole() && asks(bug) && 2L * question(bug).decided() > night.runs();
  }

  /** Whether it is whole, and has decided the bug's question in every run. */
  public boolean wouldShow(Bug bug) {
    return asks(bug) && question(bug).closed();
  }

  public Rate rate(Bug bug) {
    return rate(List.of(bug));
  }

  /** Of bugs of one question. A run with several of them counts for each, which allows more. */
  public Rate rate(Collection<Bug> bugs) {
    int failed = 0;
    for (Bug bug : bugs) {
      failed += seen.getOrDefault(bug, 0);
    }
    Night.Asked question = question(bugs.iterator().next());
    return new Rate(failed, Math.max(failed, question == null ? 0 : question.decided()));
  }

  private Night.Asked question(Bug bug) {
    return asked.get(List.of(bug.question(), bug.wording()));
  }
}

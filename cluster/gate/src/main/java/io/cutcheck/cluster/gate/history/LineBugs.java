package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.BugRecord;
import io.cutcheck.cluster.catalog.gate.BugRecord.State;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.Rate;
import io.cutcheck.cluster.catalog.gate.Resolution;
import io.cutcheck.view.issues.Fingerprint;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Which bugs a line has open, and their allowances. It follows the stored facts in their order: a
 * night opens what it reports and closes what it lists, and a resolution closes what it names.
 */
public final class LineBugs {
  private final Map<Bug, BugRecord> records = new LinkedHashMap<>();
  private final NavigableMap<Long, NightRates> nights = new TreeMap<>();

  public LineBugs(RecordedLine line, KnownIssues known) {
    line.checkpoint().bugs().forEach(it -> records.put(it.bug(), it));
    long number = line.firstNumber();
    for (Night night : line.nights()) {
      var rates = new NightRates(night);
      if (number > line.checkpoint().night()) {
        resolve(line.resolutions(), number - 1);
        OlderNights.withholdDoubtful(rates, this, known);
        OlderNights.reopened(rates, this)
            .forEach(bug -> records.put(bug, record(bug).closed(State.ABSENT)));
        rates.bugs().forEach(bug -> records.computeIfAbsent(bug, BugRecord::unreported));
        long at = number;
        records.replaceAll((bug, it) -> rates.asks(bug) ? after(it, at, rates) : it);
        close(rates.isOlder() ? OlderNights.closedBy(rates, this) : night.closes(), rates);
      }
      nights.put(number, rates);
      number++;
    }
    resolve(line.resolutions(), number - 1);
  }

  private static BugRecord after(BugRecord before, long number, NightRates night) {
    Bug bug = before.bug();
    BugRecord it = before;
    // A gate that took a bug for open, just before it was resolved, has told nobody of a return.
    boolean opens =
        it.state() != State.OPEN
            && (it.state() == State.RESOLVED ? night.reportsAsNews(bug) : night.reports(bug));
    if (opens) {
      it = it.opened(number);
    }
    if (it.state() == State.ABSENT || it.state() == State.RESOLVED) {
      return it;
    }
    if ((opens || night.reportsAsNews(bug)) && night.measures(bug)) {
      it = it.measuredFrom(number);
    }
    Rate rate = night.rate(bug);
    // What only a person has excused must not raise the allowance of an open bug.
    boolean counts =
        it.state() == State.OPEN
            ? !night.withholds(bug)
            : !night.isRetried(bug) && it.firstNights() + rate.failed() > 0;
    if (counts) {
      it = it.measured(rate, night.measures(bug));
    }
    return it.counted(rate, night.wouldShow(bug));
  }

  /** A repetition of the night's gate may have found one of them after all. */
  private void close(List<Bug> absent, NightRates night) {
    absent.stream()
        .filter(bug -> state(bug) == State.OPEN && !night.bugs().contains(bug))
        .forEach(bug -> records.put(bug, records.get(bug).closed(State.ABSENT)));
  }

  private void resolve(List<Resolution> all, long afterNight) {
    Set<String> ids = new HashSet<>();
    all.stream()
        .filter(it -> it.afterNight() == afterNight)
        .forEach(it -> ids.addAll(it.fingerprints()));
    if (!ids.isEmpty()) {
      records.replaceAll(
          (bug, it) -> ids.contains(fingerprint(bug).id()) ? it.closed(State.RESOLVED) : it);
    }
  }

  public static Fingerprint fingerprint(Bug bug) {
    return new Fingerprint(bug.question(), bug.key());
  }

  /** The open bugs whose absence chance can't explain, once this night has followed. */
  public List<Bug> closedBy(Night next) {
    var night = new NightRates(next);
    var budget = ErrorBudget.among(open());
    return open()
        .filter(night::wouldShow)
        .filter(
            bug ->
                budget.ofAbsence(bug).rulesOutAbsence(record(bug).counted(night.rate(bug), true)))
        .toList();
  }

  public Collection<BugRecord> records() {
    return records.values();
  }

  public BugRecord record(Bug bug) {
    return records.containsKey(bug) ? records.get(bug) : BugRecord.unreported(bug);
  }

  public State state(Bug bug) {
    return record(bug).state();
  }

  /** Whether an open bug's first nights are still its latest. */
  public boolean hasOneCount(Bug bug) {
    AllowedRates rates = allowance(List.of(bug));
    return nights.tailMap(record(bug).since(), true).size() <= BugRecord.WEEK
        && (rates.other().runs() == 0 || rates.other().equals(rates.one()));
  }

  public Stream<Bug> open() {
    return records.values().stream().filter(it -> it.state() == State.OPEN).map(BugRecord::bug);
  }

  /**
   * Of open bugs of one question together: their rate on the first whole nights since any was last
   * news, which keeps it from creeping up, and on the latest, which keeps what was mostly fixed
   * from returning.
   */
  public AllowedRates allowance(List<Bug> bugs) {
    long since = bugs.stream().mapToLong(it -> record(it).since()).max().orElseThrow();
    NavigableMap<Long, NightRates> counted = nights.tailMap(since, true);
    Rate first = bugs.size() == 1 ? record(bugs.getFirst()).first() : week(counted.values(), bugs);
    return new AllowedRates(first, week(counted.descendingMap().values(), bugs));
  }

  private static Rate week(Collection<NightRates> nights, List<Bug> bugs) {
    Rate sum = Rate.NONE;
    var rest = nights.iterator();
    for (int count = 0; count < BugRecord.WEEK && rest.hasNext(); ) {
      NightRates night = rest.next();
      if (night.measures(bugs.getFirst()) && bugs.stream().noneMatch(night::withholds)) {
        sum = sum.plus(night.rate(bugs));
        count++;
      }
    }
    return sum;
  }
}

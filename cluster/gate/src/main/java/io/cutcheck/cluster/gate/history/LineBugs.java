package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.BugRecord;
import io.cutcheck.cluster.catalog.gate.BugRecord.State;
import io.cutcheck.cluster.catalog.gate.LineCheckpoint;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.Rate;
import io.cutcheck.cluster.catalog.gate.Resolution;
import io.cutcheck.view.issues.Fingerprint;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which bugs a line has open, and their allowances. It follows the stored facts in their order: a
 * night opens what it reports and closes what it lists, and a resolution closes what it names. What
 * is resolved stays so, in every wording, until a night with later runs fails on it.
 */
public final class LineBugs {
  private static final BinaryOperator<Resolution> LATER =
      BinaryOperator.maxBy(Comparator.comparingLong(Resolution::at));

  private final Map<Bug, BugRecord> records = new LinkedHashMap<>();
  private final NavigableMap<Long, NightRates> nights = new TreeMap<>();

  /** By a fingerprint's id, its last resolution. */
  private final Map<String, Resolution> resolutions = new HashMap<>();

  /** The ids of those that no night has failed on since. */
  private final Set<String> resolved = new HashSet<>();

  /** The open bugs that have been resolved, and that no whole night has been without since. */
  private final Set<Bug> justResolved = new HashSet<>();

  /** The ids of the fingerprints that were resolved after the batch's own night was recorded. */
  private final Set<String> resolvedLater = new HashSet<>();

  /** The bugs that a batch has failed on and left resolved, and when the first such batch began. */
  private final Map<Bug, Long> toldSince = new HashMap<>();

  /** The resolved bugs that a gate of this very batch has failed on. */
  private final Set<Bug> toldByOwn = new HashSet<>();

  private final NightRates own;
  private final KnownIssues known;
  private final String name;

  public LineBugs(RecordedLine line, KnownIssues known) {
    this.known = known;
    name = line.name();
    own = line.own() == null ? null : new NightRates(line.own());
    NavigableMap<Long, List<Resolution>> byNight =
        line.resolutions().stream()
            .collect(
                Collectors.groupingBy(Resolution::afterNight, TreeMap::new, Collectors.toList()));
    long number = line.firstNumber();
    resume(
        line.checkpoint(),
        byNight.headMap(Math.max(number - 1, line.checkpoint().night())).values());
    for (Night night : line.nights()) {
      var rates = new NightRates(night);
      if (number > line.checkpoint().night()) {
        resolve(byNight.getOrDefault(number - 1, List.of()));
        follow(number, rates);
      }
      nights.put(number, rates);
      number++;
    }
    resolve(byNight.getOrDefault(number - 1, List.of()));
    if (own != null) {
      own.bugs().stream()
          .filter(bug -> state(bug) == State.RESOLVED && tellsOfReturn(own, bug))
          .forEach(toldByOwn::add);
      toldByOwn.forEach(bug -> toldSince.putIfAbsent(bug, own.night().begunAt()));
    }
    byNight
        .tailMap(number)
        .values()
        .forEach(all -> all.forEach(it -> resolvedLater.addAll(it.fingerprints())));
  }

  /** Only a night that has failed on a resolved fingerprint leaves it open, or absent. */
  private void resume(LineCheckpoint checkpoint, Collection<List<Resolution>> earlier) {
    earlier.forEach(this::resolve);
    checkpoint.bugs().stream()
        .filter(
            it -> !resolved.isEmpty() && (it.state() == State.OPEN || it.state() == State.ABSENT))
        .forEach(it -> resolved.remove(idOf(it.bug())));
    for (BugRecord it : checkpoint.bugs()) {
      boolean isResolved = it.state() == State.UNREPORTED && isResolved(it.bug());
      records.put(it.bug(), isResolved ? it.closed(State.RESOLVED) : it);
    }
  }

  private void follow(long number, NightRates night) {
    OlderNights.withholdDoubtful(night, this, known);
    OlderNights.reopened(night, this)
        .forEach(bug -> records.put(bug, record(bug).closed(State.ABSENT)));
    night.bugs().forEach(bug -> records.put(bug, record(bug)));
    for (Bug bug : night.bugs()) {
      if (state(bug) == State.RESOLVED && tellsOfReturn(night, bug)) {
        if (night.reports(bug) && (hasLaterRuns(night, bug) || isMutedAfter(night, bug))) {
          records.put(bug, record(bug).closed(State.ABSENT));
          resolved.remove(idOf(bug));
        } else {
          toldSince.putIfAbsent(bug, night.night().begunAt());
        }
      }
    }
    justResolved.removeIf(
        bug -> state(bug) != State.RESOLVED || night.wouldShow(bug) && !night.bugs().contains(bug));
    records.replaceAll((bug, it) -> night.asks(bug) ? after(it, number, night) : it);
    close(night.isOlder() ? OlderNights.closedBy(night, this) : night.night().closes(), night);
  }

  /** A gate that took a bug for open, just before it was resolved, has told nobody of a return. */
  private boolean tellsOfReturn(NightRates night, Bug bug) {
    return (night.reportsAsNews(bug) || night.isRetried(bug))
        && !(resolutions.get(idOf(bug)) instanceof Resolution it && !it.precedes(night.night()));
  }

  /** A run that a night from before the resolution has had is no later for being sent again. */
  private boolean hasLaterRuns(NightRates night, Bug bug) {
    Set<Integer> sample = Set.copyOf(night.sampleOf(bug));
    return !(resolutions.get(idOf(bug)) instanceof Resolution resolution)
        || nights.values().stream()
            .map(NightRates::night)
            .filter(it -> !resolution.precedes(it))
            .flatMap(Night::seen)
            .flatMap(it -> it.sample().stream())
            .noneMatch(sample::contains);
  }

  /** Fixed seeds give the same runs again. Only a person can say that these are new ones. */
  private boolean isMutedAfter(NightRates night, Bug bug) {
    return known.mutedAt(bug, name) > night.night().begunAt();
  }

  private static BugRecord after(BugRecord before, long number, NightRates night) {
    Bug bug = before.bug();
    BugRecord it = before;
    boolean opens = it.state() != State.OPEN && it.state() != State.RESOLVED && night.reports(bug);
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

  private void resolve(List<Resolution> all) {
    Set<String> ids = new HashSet<>();
    for (Resolution it : all) {
      ids.addAll(it.fingerprints());
      it.fingerprints().forEach(id -> resolutions.merge(id, it, LATER));
    }
    if (!ids.isEmpty()) {
      resolved.addAll(ids);
      toldSince.keySet().removeIf(bug -> ids.contains(idOf(bug)));
      open().filter(bug -> ids.contains(idOf(bug))).forEach(justResolved::add);
      records.replaceAll((bug, it) -> ids.contains(idOf(bug)) ? it.closed(State.RESOLVED) : it);
    }
  }

  private boolean isResolved(Bug bug) {
    return !resolved.isEmpty() && resolved.contains(idOf(bug));
  }

  /**
   * Whether a resolution forbids to excuse one of a batch's failures. One from after the batch's
   * own night leaves alone what that has excused, for as long as the batch has the same runs. A
   * batch that has failed on a return can be told to pass only by a mute of that issue.
   */
  public boolean forbids(Bug bug, NightRates tonight) {
    if (!resolvedLater.isEmpty() && resolvedLater.contains(idOf(bug))) {
      return state(bug) == State.RESOLVED || own == null || !own.hasExcused(bug, tonight);
    }
    return state(bug) == State.RESOLVED
        && known.mutedAt(bug, name) <= toldSince.getOrDefault(bug, Long.MAX_VALUE);
  }

  /** Whether an earlier gate of the batch, such as a shard's, has failed on this one's return. */
  public boolean hasToldOfReturn(Bug bug) {
    return toldByOwn.contains(bug);
  }

  /** Whether it was open until it was resolved, and this night is the first to bear that out. */
  public boolean isConfirmedAsFixed(Bug bug, NightRates next) {
    return justResolved.contains(bug) && next.wouldShow(bug) && !next.bugs().contains(bug);
  }

  private static String idOf(Bug bug) {
    return fingerprint(bug).id();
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
    if (records.get(bug) instanceof BugRecord it) {
      return it;
    }
    BugRecord first = BugRecord.unreported(bug);
    return isResolved(bug) ? first.closed(State.RESOLVED) : first;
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

  /** Whether it is resolved, or an absence has closed it, and no night has had it since. */
  public boolean hasEnded(Bug bug) {
    return state(bug) == State.RESOLVED && !toldSince.containsKey(bug)
        || state(bug) == State.ABSENT
            && nights.descendingMap().values().stream()
                .filter(it -> it.bugs().contains(bug) || it.closes(bug))
                .findFirst()
                .filter(it -> it.bugs().contains(bug))
                .isEmpty();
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

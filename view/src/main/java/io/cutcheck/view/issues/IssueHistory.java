package io.cutcheck.view.issues;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * One issue's fingerprints over the nights, and what their counts say of the last night. Seeds
 * differ from night to night, so a change counts only if chance would seldom bring it about.
 *
 * @param awakened fingerprints that no earlier night has, and that yet founded no issue
 */
record IssueHistory(
    List<Fingerprint> prints, List<NightFailures> nights, Set<Fingerprint> awakened) {
  private static final int MOST_SYMPTOMS = 24;
  private static final double CHANCE_OF_ABSENCE = 0.01;
  private static final double CHANCE_OF_SURGE = 0.001;

  Issue describe(KnownIssue known, List<Issue.Merged> merged, boolean hasFirstFailure) {
    List<NightFailures> asked =
        nights.stream()
            .filter(
                night ->
                    night == tonight()
                        || prints.stream().anyMatch(it -> night.asked.contains(it.question())))
            .toList();
    List<Issue.Night> counts =
        asked.stream()
            .map(
                night ->
                    new Issue.Night(night.batch, night.runsOf(prints).cardinality(), night.runs))
            .toList();
    int last = counts.size() - 1;
    int[] seen = IntStream.rangeClosed(0, last).filter(at -> counts.get(at).failed() > 0).toArray();
    int runs = counts.getLast().failed();
    int previous = seen.length > 1 ? seen[seen.length - 2] : -1;
    List<Issue.Night> rates = asked.stream().map(night -> night.highestRate(prints)).toList();
    int[] mayBeSeen =
        IntStream.rangeClosed(0, last).filter(at -> rates.get(at).failed() > 0).toArray();
    boolean regressed =
        runs > 0 && (isRegression(asked, rates, seen) || isRegression(asked, rates, mayBeSeen));
    String state;
    if (runs == 0) {
      // It is not gone while a verdict that may show it is missing.
      state =
          prints.stream()
                  .map(Fingerprint::question)
                  .anyMatch(it -> tonight().open.contains(it) || !tonight().asked.contains(it))
              ? "ongoing"
              : "gone";
    } else {
      state = previous < 0 ? "new" : previous == last - 1 && !regressed ? "ongoing" : "back";
    }
    boolean escalating = prints.stream().anyMatch(this::surges);
    return new Issue(
        known.id(),
        state,
        escalating,
        escalating || !known.muted() && (regressed || hasFirstFailure || state.equals("new")),
        known.muted(),
        known.muteNote(),
        runs,
        counts.get(seen[0]).batch(),
        counts.get(seen[seen.length - 1]).batch(),
        prints.stream()
            .map(print -> symptom(print, state))
            .sorted(Comparator.comparingInt(symptom -> -symptom.runs()))
            .limit(MOST_SYMPTOMS)
            .toList(),
        counts,
        merged);
  }

  /**
   * Nights in a row that lack the issue.
   *
   * @param since one of the nights in a row before those, which have it
   * @param end the night that has it again
   * @param wasFixed whether they are too many for a rate that it has had
   */
  private record Absence(int since, int end, List<Issue.Night> nights, boolean wasFixed) {}

  /**
   * Whether the last night is the first to show that it is back after a fix. A return in a few runs
   * may not tell, so each absence is judged on every later night, until it raises an alarm.
   *
   * @param seen the nights that have it, among them the last
   */
  private static boolean isRegression(
      List<NightFailures> asked, List<Issue.Night> counts, int... seen) {
    int streak = seen[0];
    List<Absence> excused = new ArrayList<>();
    boolean alarm = false;
    for (int i = 1; i < seen.length; i++) {
      int at = seen[i];
      int gone = seen[i - 1] + 1;
      if (gone < at) {
        List<Issue.Night> absent = counts.subList(gone, at);
        // Its rate since any night that has it counts. So neither an earlier fix makes it look
        // rare, nor does an old night's expiry move an alarm to a night that is past.
        boolean wasFixed =
            IntStream.range(0, gone)
                .filter(start -> counts.get(start).failed() > 0)
                .anyMatch(start -> wasFixed(counts.subList(start, gone), absent));
        while (streak > 0 && counts.get(streak - 1).failed() > 0) {
          streak--; // Over nights whose failures are all in doubt.
        }
        IntStream.range(streak, gone)
            .forEach(since -> excused.add(new Absence(since, at, absent, wasFixed)));
        streak = at;
      }
      boolean isRare = asked.get(at).isRare(counts.get(at).failed());
      // An alarm settles its absence and the earlier ones. A later one has its own to raise.
      int settled =
          excused.stream()
              .filter(
                  absence ->
                      absence.wasFixed() && !isRare
                          || isTooLong(absence.nights(), counts.subList(absence.since(), at + 1)))
              .mapToInt(Absence::end)
              .max()
              .orElse(-1);
      alarm = excused.removeIf(absence -> absence.end() <= settled);
    }
    return alarm;
  }

  /**
   * Whether failures that fell evenly on all these nights would seldom have missed the absent ones.
   * Two of them say nothing, since the nights were chosen to begin and end with one.
   */
  private static boolean isTooLong(List<Issue.Night> absent, List<Issue.Night> all) {
    double share =
        (double) absent.stream().mapToInt(Issue.Night::runs).sum()
            / all.stream().mapToInt(Issue.Night::runs).sum();
    return Math.pow(1 - share, all.stream().mapToInt(Issue.Night::failed).sum() - 2)
        < CHANCE_OF_ABSENCE;
  }

  /** Whether it was absent for longer than its earlier rate explains. */
  private static boolean wasFixed(List<Issue.Night> present, List<Issue.Night> absent) {
    double rate =
        (double) present.stream().mapToInt(Issue.Night::failed).sum()
            / present.stream().mapToInt(Issue.Night::runs).sum();
    return Math.pow(1 - rate, absent.stream().mapToInt(Issue.Night::runs).sum())
        < CHANCE_OF_ABSENCE;
  }

  /**
   * Whether a fingerprint is over twice as common as on any earlier night, and not by chance. That
   * is how a new bug shows if it fails a question in a way that an old one sometimes does. A much
   * smaller night may be only the failed runs that were pinned, so it can't excuse a surge.
   */
  private boolean surges(Fingerprint print) {
    NightFailures tonight = tonight();
    List<NightFailures> earlier =
        nights.subList(0, nights.size() - 1).stream()
            .filter(night -> night.asked.contains(print.question()))
            .toList();
    List<NightFailures> whole =
        earlier.stream().filter(night -> 2 * night.runs >= tonight.runs).toList();
    int now = tonight.count(print);
    return (awakened.contains(print) || earlier.stream().anyMatch(it -> it.count(print) > 0))
        && !tonight.isRare(now)
        && whole.stream()
            .allMatch(night -> (long) now * night.runs > 2L * night.count(print) * tonight.runs)
        && (exceedsSum(print, whole) || exceedsSum(print, earlier));
  }

  private boolean exceedsSum(Fingerprint print, List<NightFailures> earlier) {
    int now = tonight().count(print);
    int before = earlier.stream().mapToInt(night -> night.count(print)).sum();
    int runs = earlier.stream().mapToInt(night -> night.runs).sum();
    double share = (double) tonight().runs / (tonight().runs + runs);
    return (long) now * runs > 2L * before * tonight().runs
        && Binomial.tail(now, now + before, share) < CHANCE_OF_SURGE;
  }

  private Issue.Symptom symptom(Fingerprint print, String state) {
    List<NightFailures> having = new ArrayList<>(nights);
    having.removeIf(night -> night.count(print) == 0);
    NightFailures.Occurrences latest = having.getLast().failures.get(print);
    return new Issue.Symptom(
        print.question(),
        print.key(),
        tonight().count(print),
        having.getFirst().batch,
        latest.example,
        latest.suite,
        !state.equals("new") && having.getFirst() == tonight());
  }

  private NightFailures tonight() {
    return nights.getLast();
  }
}

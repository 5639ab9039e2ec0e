package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.BugRecord;
import io.cutcheck.cluster.catalog.gate.LineCheckpoint;
import io.cutcheck.cluster.catalog.gate.MuteOnLine;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.NightTable;
import io.cutcheck.cluster.catalog.gate.Resolution;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that is stored of one line and suite, before some batch's own night.
 *
 * @param name null if a batch has no line or base
 * @param nights the latest ones, the oldest first
 * @param firstNumber that of the oldest of them
 * @param checkpoint it leaves no gap before them
 * @param resolutions also those from before these nights, and from after the batch's own
 * @param own what the batch's own gates have recorded, or null
 */
public record RecordedLine(
    String name,
    List<Night> nights,
    long firstNumber,
    LineCheckpoint checkpoint,
    List<Resolution> resolutions,
    List<MuteOnLine> mutes,
    Night own) {
  private static final int MOST_ENTRIES = 40_000;

  /** A row has a limit. To forget an open bug can only make its failures new. */
  private static final int MOST_BUGS = 10_000;

  /** Nights that belong to no stored line. */
  public static RecordedLine of(List<Night> nights) {
    return new RecordedLine(null, nights, 1, LineCheckpoint.NONE, List.of(), List.of(), null);
  }

  /** The batch's id is zero for all the nights that there are. */
  static RecordedLine read(Rows rows, String suite, String line, long batchId) {
    var nights = new ArrayList<Night>();
    var earlier =
        NightTable.before(rows, suite, line, batchId).limit(ReadRecords.MOST_NIGHTS).iterator();
    for (long entries = 0; entries < MOST_ENTRIES && earlier.hasNext(); ) {
      nights.add(earlier.next());
      entries += entries(nights.getLast());
    }
    long own = NightTable.numberOf(rows, suite, line, batchId);
    long first = own - nights.size();
    LineCheckpoint latest = LineCheckpoint.before(rows, suite, line, own);
    LineCheckpoint checkpoint = latest.night() < first - 1 ? LineCheckpoint.NONE : latest;
    long from = Math.max(first - 1, checkpoint.night());
    return new RecordedLine(
        line,
        withoutRepeats(nights.reversed()),
        first,
        checkpoint,
        Resolution.of(rows, suite, line, from),
        MuteOnLine.of(rows, suite, line),
        NightTable.own(rows, suite, line, batchId).orElse(null));
  }

  /** A batch that is deleted, and sent again with the same logs, tells nothing a second time. */
  private static List<Night> withoutRepeats(List<Night> oldestFirst) {
    var all = new ArrayList<Night>();
    var decided = new HashMap<String, Set<List<String>>>();
    for (Night night : oldestFirst) {
      if (!all.isEmpty() && !all.getLast().batch().equals(night.batch())) {
        decided.clear();
      }
      Set<List<String>> known =
          night.logs() == null
              ? new HashSet<>()
              : decided.computeIfAbsent(night.logs(), _ -> new HashSet<>());
      all.add(known.isEmpty() ? night : night.without(known));
      night.questions().stream().filter(Night.Asked::closed).forEach(it -> known.add(it.id()));
    }
    return all;
  }

  /** The next night, as later gates will read it. */
  public Night asCounted(Night next) {
    return withoutRepeats(Stream.concat(nights.stream(), Stream.of(next)).toList()).getLast();
  }

  /** What is to be stored with the next night. */
  List<MuteOnLine> unstoredMutes(Night next, KnownIssues known) {
    var bugs = new LineBugs(this, known);
    return known.muted().stream()
        .flatMap(issue -> new MuteLookup(this, bugs, issue).unstored(next).stream())
        .toList();
  }

  /** The bugs that only nights of 3.0 and 3.1 have reported. */
  public Set<Bug> inherited() {
    Set<Bug> bugs = reported(nights.stream().filter(it -> it.closes() == null));
    if (!bugs.isEmpty()) {
      bugs.removeAll(reported(nights.stream().filter(it -> it.closes() != null)));
    }
    return bugs;
  }

  private static Set<Bug> reported(Stream<Night> nights) {
    return nights
        .flatMap(Night::reported)
        .map(Night.Reported::bug)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** That of the night that follows these. */
  long nextNumber() {
    return firstNumber + nights.size();
  }

  /** Without the nights from this number on, and what came after them. */
  RecordedLine before(long number) {
    return new RecordedLine(
        name,
        nights.subList(0, Math.clamp(number - firstNumber, 0, nights.size())),
        firstNumber,
        checkpoint.night() < number ? checkpoint : LineCheckpoint.NONE,
        resolutions,
        mutes,
        null);
  }

  private static long entries(Night night) {
    return night.seen().count() + night.questions().size();
  }

  /**
   * One that is due before any night that the last lacks goes out of sight. It leaves the later
   * half of those, whose gates may yet be repeated.
   */
  Optional<LineCheckpoint> nextCheckpoint(KnownIssues known) {
    int from = (int) Math.max(0, checkpoint.night() + 1 - firstNumber);
    List<Night> since = nights.subList(from, nights.size());
    if (since.size() < ReadRecords.MOST_NIGHTS / 2
        && since.stream().mapToLong(RecordedLine::entries).sum() < MOST_ENTRIES / 4) {
      return Optional.empty();
    }
    long number = firstNumber + from + Math.ceilDiv(since.size(), 2);
    // What only older nights excuse is forgotten with the last of them, as it was in 3.1.
    Set<Bug> forgotten = inherited();
    forgotten.removeAll(reported(nights.stream().skip(number - firstNumber)));
    List<BugRecord> bugs =
        new LineBugs(before(number), known)
            .records().stream()
                .filter(it -> it.state() != BugRecord.State.OPEN || !forgotten.contains(it.bug()))
                .sorted(
                    Comparator.comparing((BugRecord it) -> it.state() != BugRecord.State.OPEN)
                        .thenComparing(it -> it.state() != BugRecord.State.RESOLVED)
                        .thenComparingInt(BugRecord::absentRuns))
                .limit(MOST_BUGS)
                .toList();
    return Optional.of(new LineCheckpoint(number - 1, bugs));
  }
}

package io.cutcheck.previous.reports;

import io.cutcheck.previous.catalog.BatchTable.Rejected;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.RetryPolicy;
import io.cutcheck.previous.jobs.StatusLetters;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.view.digest.PeakSpread;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The totals of one suite's verdicts over the runs of a batch. It is made from the catalog alone,
 * and opens no report.
 *
 * @param runs how many the batch has
 * @param finished how many of them have only final verdicts
 * @param unchecked the runs that were not asked this suite
 * @param setAside the runs whose job keeps failing; their verdicts count as running
 * @param warned the runs that have warnings of their own, such as being unsealed
 */
public record BatchSummary(
    String batch,
    String suite,
    int runs,
    int finished,
    List<QuerySummary> queries,
    List<String> unchecked,
    List<String> setAside,
    List<String> warned,
    List<Rejected> rejected) {

  /**
   * One query: by status, how many runs have it and which. Statuses that none has are left out. The
   * verdicts that are {@code partlyConfirmed} are among those counts.
   *
   * @param unreached whether the batch fails because this is expected to hold sometimes, and held
   *     in no run
   * @param peak null unless it was measured in some run
   */
  public record QuerySummary(
      String name,
      String query,
      String description,
      String owner,
      String expect,
      Map<String, Integer> counts,
      Map<String, List<String>> runs,
      int warnings,
      List<String> warned,
      int partlyConfirmed,
      List<String> partlyConfirmedRuns,
      boolean unreached,
      PeakSpread peak) {}

  /** Names at most {@code limit} runs for each query and status. The counts are always whole. */
  public static BatchSummary of(Catalog catalog, String batch, NamedSuite suite, int limit)
      throws Unavailable {
    BatchChecks contents = BatchChecks.read(catalog, batch, suite);
    List<String> runs = contents.runs();
    List<Optional<CheckEntry>> checks = contents.checks();
    SequencedMap<String, CheckRecord> checked = new LinkedHashMap<>();
    var unchecked = new ArrayList<String>();
    var setAside = new ArrayList<String>();
    var warned = new ArrayList<String>();
    int finished = 0;
    for (int i = 0; i < runs.size(); i++) {
      String run = runs.get(i);
      CheckRecord record = checks.get(i).map(CheckEntry::record).orElse(null);
      if (record == null) {
        unchecked.add(run);
        continue;
      }
      checked.put(run, record);
      finished += record.isFinal() ? 1 : 0;
      if (RetryPolicy.isSetAside(record.claim())) {
        setAside.add(run);
      }
      if (record.warned() || contents.warnings().containsKey(run)) {
        warned.add(run);
      }
    }
    List<Rejected> rejected = contents.rejected();
    // A rejected run is undecided: it may have reached what is expected sometimes.
    int allRuns = runs.size() + rejected.size();
    var queries = new ArrayList<QuerySummary>();
    for (Question question : suite.suite().questions()) {
      queries.add(summarize(question, queries.size(), checked, allRuns, limit));
    }
    return new BatchSummary(
        batch,
        suite.displayName(),
        runs.size(),
        finished,
        queries,
        unchecked,
        setAside,
        warned,
        rejected);
  }

  private static QuerySummary summarize(
      Question question, int index, Map<String, CheckRecord> checked, int allRuns, int limit) {
    var byStatus = new EnumMap<Status, List<String>>(Status.class);
    var warned = new ArrayList<String>();
    var partial = new ArrayList<String>();
    var peaks = new ArrayList<PeakSpread.RunValue>();
    checked.forEach(
        (run, record) -> {
          Status status = StatusLetters.status(record.statuses(), index);
          byStatus.computeIfAbsent(status, _ -> new ArrayList<>()).add(run);
          if (record.partlyConfirmed().contains(index)) {
            partial.add(run);
          }
          if (record.peaks().get(index) instanceof Long value) {
            peaks.add(new PeakSpread.RunValue(run, value));
          }
          if (StatusLetters.warned(record.statuses(), index)) {
            warned.add(run);
          }
        });
    var counts = new LinkedHashMap<String, Integer>();
    var runs = new LinkedHashMap<String, List<String>>();
    byStatus.forEach(
        (status, names) -> {
          counts.put(status.word(), names.size());
          runs.put(status.word(), names.stream().limit(limit).toList());
        });
    int decided =
        byStatus.entrySet().stream()
            .mapToInt(it -> it.getKey().isDecided() ? it.getValue().size() : 0)
            .sum();
    int held = counts.getOrDefault(Status.HELD.word(), 0);
    return new QuerySummary(
        question.name(),
        question.query().written(),
        question.notes().description(),
        question.notes().owner(),
        question.expect().word(),
        counts,
        runs,
        warned.size(),
        warned.stream().limit(limit).toList(),
        partial.size(),
        partial.stream().limit(limit).toList(),
        question.expect().isMissedOver(allRuns, decided, held),
        PeakSpread.of(question.query().modality(), peaks, limit));
  }
}

package io.cutcheck.cluster.gate.batch;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.view.digest.PeakSpread;
import io.cutcheck.view.digest.Shortfall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The totals of one suite's verdicts over the runs of a batch. It is made from the catalog alone,
 * and opens no report.
 *
 * @param runs how many the batch has, with the expired ones and those that pins have kept
 * @param finished how many of them have only final verdicts
 * @param unchecked the runs that have no check against this suite
 * @param setAside the runs whose job keeps failing; their verdicts count as running
 * @param warned the runs that have warnings of their own, such as being unsealed
 * @param shortfall null unless the batch is short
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
    List<RejectedUpload> rejected,
    @JsonProperty("short") @JsonInclude(JsonInclude.Include.NON_NULL) Shortfall shortfall) {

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
  public static BatchSummary of(
      List<ReadMembers.Run> runs,
      BatchReader.Rest rest,
      BatchHead.Version version,
      Suite suite,
      Shortfall shortfall,
      int limit) {
    var checked = new LinkedHashMap<String, Results>();
    var unchecked = new ArrayList<String>();
    var setAside = new ArrayList<String>();
    var warned = new ArrayList<String>();
    for (ReadMembers.Run run : runs) {
      if (run.results() == null) {
        unchecked.add(run.name());
        continue;
      }
      checked.put(run.name(), run.results());
      if (run.setAside()) {
        setAside.add(run.name());
      }
      if (run.results().warned() || !run.warnings().isEmpty()) {
        warned.add(run.name());
      }
    }
    if (rest.inDoubt()) {
      unchecked.add(BatchTally.DOUBTED);
    }
    // A rejected or missing run is undecided: it may have reached what is expected sometimes.
    int allRuns =
        checked.size()
            + unchecked.size()
            + rest.rejections().size()
            - rest.kept().size()
            + (shortfall == null ? 0 : 1);
    var queries = new ArrayList<QuerySummary>();
    for (Question question : suite.questions()) {
      queries.add(summarize(question, queries.size(), checked, rest.kept(), allRuns, limit));
    }
    return new BatchSummary(
        rest.row().name(),
        version.shown(),
        runs.size(),
        (int) checked.values().stream().filter(Results::allFinal).count(),
        queries,
        unchecked,
        setAside,
        warned,
        rest.rejections().stream().map(RejectedUpload::of).toList(),
        shortfall);
  }

  private static QuerySummary summarize(
      Question question,
      int index,
      Map<String, Results> checked,
      Set<String> kept,
      int allRuns,
      int limit) {
    var byStatus = new EnumMap<Status, List<String>>(Status.class);
    var warned = new ArrayList<String>();
    var partial = new ArrayList<String>();
    var peaks = new ArrayList<PeakSpread.RunValue>();
    checked.forEach(
        (run, record) -> {
          Status status = ResultLetters.status(record.statuses(), index);
          byStatus.computeIfAbsent(status, _ -> new ArrayList<>()).add(run);
          if (record.partlyConfirmed().contains(index)) {
            partial.add(run);
          }
          if (record.peaks().get(index) instanceof Long value) {
            peaks.add(new PeakSpread.RunValue(run, value));
          }
          if (ResultLetters.warned(record.statuses(), index)) {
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
    List<Status> decided =
        checked.entrySet().stream()
            .filter(it -> !kept.contains(it.getKey()))
            .map(it -> ResultLetters.status(it.getValue().statuses(), index))
            .filter(Status::isDecided)
            .toList();
    int held = Collections.frequency(decided, Status.HELD);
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
        question.expect().isMissedOver(allRuns, decided.size(), held),
        PeakSpread.of(question.query().modality(), peaks, limit));
  }
}

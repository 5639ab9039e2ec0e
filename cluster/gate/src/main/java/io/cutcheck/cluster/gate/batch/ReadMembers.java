package io.cutcheck.cluster.gate.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.CostTable;
import io.cutcheck.cluster.catalog.batch.Doubt;
import io.cutcheck.cluster.catalog.batch.KeptRuns;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.Rejection;
import io.cutcheck.cluster.catalog.batch.Rejections;
import io.cutcheck.cluster.catalog.batch.ResultRow;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * One page of a batch's members, by name, each with what one version of a suite has found in it.
 *
 * @param version null for none
 * @param after the last name of the page before, or null
 * @param forClient whether runs that no client has been told of are left out, whatever the detail
 * @param afterRejection not null for a page of no members, and the rejections after that name
 */
public record ReadMembers(
    String batch,
    long batchId,
    String version,
    Detail detail,
    String after,
    int limit,
    boolean forClient,
    String afterRejection)
    implements Query<ReadMembers.Page> {
  private static final int PAGE_BYTES = 2 << 20;
  static final int MOST_REJECTIONS = 10_000;
  private static final int MOST_MERGED = 1000;

  /** How much is read of each member. */
  public enum Detail {
    /**
     * Its run's statuses, whoever asked for them, and with the runs that are only kept. They are
     * shown, and no batch is judged by them. So runs that no client has been told of are left out.
     */
    KNOWN_STATUSES,
    STATUSES,
    /** With its failures and tags. */
    ALL
  }

  /**
   * A run as one batch has it.
   *
   * @param tags each as {@code key=value}
   * @param results null if the batch has not asked it this version
   * @param hash for {@link RunSamples}
   */
  public record Run(
      String name,
      int events,
      boolean expired,
      List<String> tags,
      List<String> warnings,
      Results results,
      boolean setAside,
      List<Failure> failures,
      int hash) {
    public Map<String, String> tagsByKey() {
      var byKey = new TreeMap<String, String>();
      tags.stream().map(tag -> tag.split("=", 2)).forEach(tag -> byKey.put(tag[0], tag[1]));
      return byKey;
    }

    /** Roughly. */
    int bytes() {
      int bytes = 250 + 300 * warnings.size();
      bytes += results == null ? 0 : results.statuses().length() + 16 * results.peaks().size();
      for (String tag : tags) {
        bytes += 8 + tag.length();
      }
      for (Failure failure : failures) {
        bytes += 250 + 60 * failure.leadUp().size() + 200 * failure.furtherKeys().size();
      }
      return bytes;
    }
  }

  /**
   * @param inDoubt whether a forced rebuild may have lost some of its runs
   * @param kept those of the runs that are no members
   * @param logs the sum of the hashes of these members' logs; null if 4.0 has answered
   * @param rejections the first so many; only on the first page and the last
   * @param millis what each question has taken in all; only on the last page
   */
  public record Page(
      BatchRow batch,
      boolean inDoubt,
      PackedMembers runs,
      Long logs,
      List<String> kept,
      List<Rejection> rejections,
      List<Long> millis,
      boolean last) {}

  @Override
  public Page read(Rows rows) {
    BatchRow row =
        BatchTable.BATCHES
            .get(rows, batch)
            .filter(found -> found.id() == batchId)
            .orElseThrow(() -> Refusal.busy("the batch " + batch + " has just been deleted"))
            .readable();
    var runs = new ArrayList<Run>();
    var join = new ResultJoin(rows, batchId, version);
    int bytes = 0;
    long logs = 0;
    boolean withKept = detail == Detail.KNOWN_STATUSES && row.counts().kept() > 0;
    int most = withKept ? Math.min(limit, MOST_MERGED) : limit;
    int hidden =
        forClient || detail == Detail.KNOWN_STATUSES ? MemberTable.hidden(rows, batchId) : 0;
    Iterator<MemberRow> members =
        (withKept
                ? KeptRuns.withMembers(rows, row, after, most + hidden + 1).stream()
                : MemberTable.MEMBERS.after(rows, after, batchId).map(Table.Entry::value))
            .filter(member -> hidden == 0 || MemberTable.isShown(rows, member))
            .iterator();
    while (afterRejection == null
        && bytes < PAGE_BYTES
        && runs.size() < most
        && members.hasNext()) {
      MemberRow member = members.next();
      logs += detail == Detail.ALL ? hashOfLogs(member) : 0;
      runs.add(run(rows, join, member));
      bytes += runs.getLast().bytes();
    }
    boolean last = !members.hasNext();
    List<Rejection> rejections =
        after == null || last
            ? Rejections.REJECTIONS
                .after(rows, afterRejection, batchId)
                .map(Table.Entry::value)
                .limit(MOST_REJECTIONS)
                .toList()
            : List.of();
    List<Long> millis = last && version != null ? CostTable.of(rows, batchId, version) : List.of();
    List<String> kept =
        runs.stream()
            .map(Run::name)
            .filter(run -> withKept && KeptRuns.KEPT.has(rows, batch, run))
            .toList();
    return new Page(
        row, Doubt.covers(rows, row), PackedMembers.of(runs), logs, kept, rejections, millis, last);
  }

  /** Whatever the run's name. One of which nothing is known is like no other. */
  private static long hashOfLogs(MemberRow member) {
    String known =
        Stream.of(member.sent().digest(), member.tarHash())
            .filter(it -> it != null && !it.isEmpty())
            .findFirst()
            .orElseGet(() -> Long.toString(member.runId()));
    return UUID.nameUUIDFromBytes(known.getBytes(UTF_8)).getMostSignificantBits();
  }

  private Run run(Rows rows, ResultJoin join, MemberRow member) {
    String name = member.run();
    ResultRow result = version == null ? null : join.result(name);
    if (result == null && version != null && detail == Detail.KNOWN_STATUSES) {
      result = CheckTable.CHECKS.get(rows, member.runId(), version).map(ResultRow::of).orElse(null);
    }
    List<Failure> failures =
        result == null || detail != Detail.ALL ? List.of() : join.failures(result);
    List<String> tags =
        detail == Detail.ALL
            ? member.tags().settings().entrySet().stream()
                .map(tag -> tag.getKey() + "=" + tag.getValue().value())
                .toList()
            : List.of();
    return new Run(
        name,
        member.events(),
        member.expired(),
        tags,
        member.warnings(),
        result == null ? null : result.results(),
        result != null && result.setAside(),
        failures,
        failures.isEmpty() ? RunSamples.UNKNOWN : RunSamples.hashOf(name, hashOfLogs(member)));
  }
}

package io.cutcheck.cluster.queue;

import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.JobOrigin;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.jobs.JobRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's reads of the queue. A job whose rows can't be read holds up no other. */
public final class QueueQueries {
  private static final Logger LOG = LoggerFactory.getLogger(QueueQueries.class);

  private static final int LEAST_HEAD = 4;
  private static final int MOST_LINES = 10_000;

  private QueueQueries() {}

  /**
   * How far a line has been read.
   *
   * @param waiting how many of those jobs the reader still has in line
   */
  public record Cursor(JobOrigin origin, String line, Key last, int waiting) {}

  /**
   * @param count of all the line's jobs
   * @param unreadable the jobs that were left out, because their rows can't be read
   * @param last the key up to which it has now been read, or null
   * @param more whether there may be jobs beyond that
   */
  public record Head(
      JobOrigin origin,
      String line,
      long count,
      List<JobRecord> jobs,
      List<CheckId> unreadable,
      Key last,
      boolean more) {}

  /**
   * Every line, with its next jobs if the reader is short of them.
   *
   * @param jobs about how many the heads of all lines are to have together. It may be zero
   */
  public record Heads(List<Cursor> cursors, int jobs) implements Query<List<Head>> {
    @Override
    public List<Head> read(Rows rows) {
      var known = new HashMap<Key, Cursor>();
      cursors.forEach(it -> known.put(CheckTable.JOBS.key(it.origin.ordinal(), it.line), it));
      var heads = new ArrayList<Head>();
      for (JobOrigin origin : JobOrigin.values()) {
        var counts = CheckTable.JOB_COUNTS.scan(rows, origin.ordinal()).limit(MOST_LINES).toList();
        int size = jobs > 0 ? Math.max(LEAST_HEAD, jobs / Math.max(1, counts.size())) : 0;
        for (Table.Entry<Long> count : counts) {
          Key line = CheckTable.JOBS.key(origin.ordinal(), count.text(1));
          Cursor at = known.getOrDefault(line, new Cursor(origin, count.text(1), null, 0));
          heads.add(head(rows, line, at, count.value(), size));
        }
      }
      return heads;
    }

    private static Head head(Rows rows, Key line, Cursor at, long count, int size) {
      if (2 * at.waiting >= size) {
        return new Head(at.origin, at.line, count, List.of(), List.of(), at.last, true);
      }
      List<Table.Entry<CheckTable.Job>> next =
          CheckTable.JOBS
              .between(rows, at.last == null ? line : at.last.successor(), line.end())
              .limit(size - at.waiting)
              .toList();
      var jobs = new ArrayList<JobRecord>();
      var unreadable = new ArrayList<CheckId>();
      for (Table.Entry<CheckTable.Job> entry : next) {
        CheckId id = entry.value().check();
        record(rows, id).ifPresentOrElse(jobs::add, () -> unreadable.add(id));
      }
      return new Head(
          at.origin,
          at.line,
          count,
          jobs,
          unreadable,
          next.isEmpty() ? at.last : next.getLast().key(),
          next.size() == size - at.waiting);
    }
  }

  /** Those of these checks that have a job. */
  public record Records(List<CheckId> ids) implements Query<List<JobRecord>> {
    @Override
    public List<JobRecord> read(Rows rows) {
      return ids.stream().flatMap(id -> record(rows, id).stream()).toList();
    }
  }

  /**
   * @param gone the places of the jobs that have left the queue
   */
  public record Review(List<Integer> gone, long mostMemoryOfNodes) {}

  /** Looks for these keys of the queue. */
  public record Reviewing(List<Key> jobs) implements Query<Review> {
    @Override
    public Review read(Rows rows) {
      return new Review(
          IntStream.range(0, jobs.size())
              .filter(at -> rows.get(jobs.get(at)) == null)
              .boxed()
              .toList(),
          NodeLimits.mostMemoryBytes(rows));
    }
  }

  private static Optional<JobRecord> record(Rows rows, CheckId id) {
    try {
      return CheckTable.get(rows, id).filter(CheckRow::hasJob).map(it -> JobRecord.of(rows, it));
    } catch (DamagedRows damage) {
      throw damage;
    } catch (RuntimeException e) {
      LOG.error("the rows of the job {} can't be read; it is looked at again later", id, e);
      return Optional.empty();
    }
  }
}

package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.List;
import java.util.stream.Stream;

/**
 * The members that an upload may be, and that their batch knows only as 3.1 did, by the digest of
 * their text: an expired one of its name, and those from the same place by another path.
 *
 * @param origin or null
 */
public record TextDigests(String batch, String run, UploadOrigin origin)
    implements Query<List<TextDigests.Known>> {
  private static final int MOST = 16;

  /**
   * @param logs null if they have expired or are lost
   */
  public record Known(String name, String digest, RunRow logs) {}

  @Override
  public List<Known> read(Rows rows) {
    BatchRow row = BatchTable.BATCHES.get(rows, batch).orElse(null);
    if (row == null) {
      return List.of();
    }
    return Stream.concat(
            MemberTable.MEMBERS.get(rows, row.id(), run).filter(MemberRow::expired).stream(),
            origin == null ? Stream.empty() : MemberTable.neighbours(rows, row.id(), origin))
        .filter(member -> member.sent().hasTextDigest())
        .limit(MOST)
        .map(
            member ->
                new Known(
                    member.run(),
                    member.sent().digest(),
                    RunTable.find(rows, member.run(), member.runId())
                        .filter(it -> !it.isLost())
                        .orElse(null)))
        .toList();
  }
}

package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.List;

/**
 * The stored runs that an upload may be in another encoding: those that its batch has got from the
 * same place by another path. There are none if one has the upload's own digest.
 */
public record OtherForms(String batch, UploadOrigin origin, String digest)
    implements Query<List<OtherForms.Form>> {
  private static final int MOST = 16;

  /** A run, and the digest by which the batch knows it. */
  public record Form(RunRow run, String digest) {}

  @Override
  public List<Form> read(Rows rows) {
    BatchRow row = BatchTable.BATCHES.get(rows, batch).orElse(null);
    if (row == null || MemberTable.sameRun(rows, row.id(), origin, digest).isPresent()) {
      return List.of();
    }
    MemberTable.requireNoneUnreadFrom(rows, row.id(), origin);
    return MemberTable.neighbours(rows, row.id(), origin)
        .flatMap(
            member ->
                RunTable.find(rows, member.run(), member.runId()).stream()
                    .map(run -> new Form(run, member.sent().digest())))
        .filter(form -> !form.run.isLost())
        .limit(MOST)
        .toList();
  }
}

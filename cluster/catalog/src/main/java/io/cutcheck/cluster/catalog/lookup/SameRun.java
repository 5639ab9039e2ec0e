package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.Optional;

/** The stored run that a batch has got from that place with those logs, under whichever name. */
public record SameRun(String batch, UploadOrigin origin, String digest)
    implements Query<Optional<RunRow>> {
  @Override
  public Optional<RunRow> read(Rows rows) {
    Optional<BatchRow> found = BatchTable.BATCHES.get(rows, batch);
    found.ifPresent(row -> MemberTable.requireNoneUnreadFrom(rows, row.id(), origin));
    return found
        .flatMap(row -> MemberTable.sameRun(rows, row.id(), origin, digest))
        .flatMap(member -> RunTable.find(rows, member.run(), member.runId()));
  }
}

package io.cutcheck.cluster.keeper.rebuild;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.keeper.LogContext;
import io.cutcheck.cluster.keeper.rows.CatalogReplica;
import io.cutcheck.cluster.keeper.rows.CatalogView;
import io.cutcheck.cluster.keeper.rows.DraftRows;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The rows that a keeper has, which a forced rebuild goes on from if the archive has less. After a
 * crash they differ, and any keeper may be the one that leads.
 */
public record KeeperRows(String node, BlockId at) {
  public static void serve(LogContext context) {
    CatalogReplica replica = context.replica();
    context.calls().serve(LogCall.ROWS_AT, _ -> replica.read(CatalogView::at));
    context.calls().serve(LogCall.FORCED, _ -> replica.read(CatalogView::forced));
    context
        .calls()
        .serve(
            LogCall.ROWS,
            _ -> context.offers().offer(out -> replica.read(view -> view.writeTo(out, _ -> true))));
  }

  /** Of the members that answer, since a former keeper may have rows too. */
  static Optional<KeeperRows> furthest(LogContext context, OptionalLong cluster)
      throws InterruptedException {
    List<String> members = context.peers().all().stream().map(Member::id).toList();
    return context.ask(members, LogCall.ROWS_AT, context.keeper()).entrySet().stream()
        .map(answer -> new KeeperRows(answer.getKey(), answer.getValue()))
        .filter(rows -> rows.at.cluster() == cluster.orElse(rows.at.cluster()))
        .max(Comparator.comparingLong(rows -> rows.at.position()));
  }

  /** Fills empty rows. */
  void copyTo(DraftRows rows, LogContext context) throws IOException, InterruptedException {
    LogCall.Offer offer = context.calls().call(node, LogCall.ROWS, context.keeper());
    context.offers().fetch(offer, in -> rows.loadFile(in, _ -> true));
  }
}

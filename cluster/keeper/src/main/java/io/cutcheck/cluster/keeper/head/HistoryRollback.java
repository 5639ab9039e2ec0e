package io.cutcheck.cluster.keeper.head;

import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.keeper.rows.CatalogView;
import io.cutcheck.cluster.keeper.rpc.LogCall;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Somebody knows of a confirmed block that the head's history lacks. */
public final class HistoryRollback extends IOException {
  public HistoryRollback(String evidence) {
    super(evidence);
  }

  private static HistoryRollback shownBy(String node, LogPosition heard, CatalogView view) {
    return new HistoryRollback(
        "%s has heard of position %d, which %s"
            .formatted(
                node,
                heard.position(),
                view.at() == null
                    ? "the keepers know nothing of"
                    : "does not lead to " + view.at()));
  }

  /** What a caller knows that the rows don't account for. */
  public static Optional<HistoryRollback> shownBy(LogCall.Caller caller, CatalogView view) {
    List<LogPosition> heard = Stream.ofNullable(caller.heard()).toList();
    return shownBy("a node", heard, view);
  }

  private static Optional<HistoryRollback> shownBy(
      String node, List<LogPosition> shown, CatalogView view) {
    return shown.stream()
        .filter(heard -> !view.accountsFor(heard))
        .findFirst()
        .map(heard -> shownBy(node, heard, view));
  }

  /** The first thing that these nodes know and the rows don't account for. */
  public static Optional<HistoryRollback> among(
      Map<String, LogCall.KnownPositions> shown, CatalogView view) {
    return shown.entrySet().stream()
        .flatMap(node -> shownBy(node.getKey(), node.getValue().all(), view).stream())
        .findFirst();
  }
}

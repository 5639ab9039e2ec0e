package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.Sighting;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Somebody knows of a confirmed block that the head's history lacks. */
final class WentBack extends IOException {
  WentBack(String evidence) {
    super(evidence);
  }

  private static WentBack shownBy(String node, Sighting heard, CatalogView view) {
    return new WentBack(
        "%s has heard of position %d, which %s"
            .formatted(
                node,
                heard.position(),
                view.at() == null
                    ? "the keepers know nothing of"
                    : "does not lead to " + view.at()));
  }

  /** What a caller knows that the rows don't account for. */
  static Optional<WentBack> shownBy(LogCall.Caller caller, CatalogView view) {
    List<Sighting> heard = Stream.ofNullable(caller.heard()).toList();
    return shownBy("a node", heard, view);
  }

  private static Optional<WentBack> shownBy(String node, List<Sighting> shown, CatalogView view) {
    return shown.stream()
        .filter(heard -> !view.accountsFor(heard))
        .findFirst()
        .map(heard -> shownBy(node, heard, view));
  }

  /** The first thing that these nodes know and the rows don't account for. */
  static Optional<WentBack> among(Map<String, LogCall.Sightings> shown, CatalogView view) {
    return shown.entrySet().stream()
        .flatMap(node -> shownBy(node.getKey(), node.getValue().all(), view).stream())
        .findFirst();
  }
}

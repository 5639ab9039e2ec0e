package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.Sighting;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** Somebody knows of a confirmed block that the head's history lacks. */
final class WentBack extends IOException {
  WentBack(String evidence) {
    super(evidence);
  }

  static WentBack shownBy(String node, Sighting heard, CatalogView view) {
    return new WentBack(
        "%s has heard of position %d, which %s"
            .formatted(
                node,
                heard.position(),
                view.at() == null
                    ? "the keepers know nothing of"
                    : "does not lead to " + view.at()));
  }

  /** The first of these nodes' positions that the rows don't account for. */
  static Optional<WentBack> among(Map<String, LogCall.Sightings> shown, CatalogView view) {
    return shown.entrySet().stream()
        .flatMap(
            node ->
                node.getValue().all().stream()
                    .filter(heard -> !view.accountsFor(heard))
                    .map(heard -> shownBy(node.getKey(), heard, view)))
        .findFirst();
  }
}

package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.Sighting;
import java.io.IOException;

/** Somebody knows of a confirmed block that the head's history lacks. */
final class WentBack extends IOException {
  WentBack(String evidence) {
    super(evidence);
  }

  static WentBack shownBy(String node, Sighting heard, BlockId newest) {
    return new WentBack(
        "%s has heard of position %d, which %s"
            .formatted(
                node,
                heard.position(),
                newest == null
                    ? "the keepers know nothing of"
                    : "is not in the history of " + newest));
  }
}

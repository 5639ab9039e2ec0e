package io.cutcheck.cluster.archive;

import java.io.IOException;

/** No source that answers has the blocks, or the snapshot, that would lead to the head. */
public final class MissingBlocks extends IOException {
  MissingBlocks(String message) {
    super(message);
  }
}

package io.cutcheck.cluster.archive;

import java.io.IOException;

/** No blocks that can be had just now lead from the given position to the head. */
public final class MissingBlocks extends IOException {
  MissingBlocks(String message) {
    super(message);
  }
}

package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;

/**
 * An upload whose tar is on this node.
 *
 * @param found the run that had its name when it arrived, or null
 * @param digest that of its logs, if choosing its name has taken it; else null
 */
public record ArrivedUpload(
    UploadRequest request, RunRow found, ReceivedUpload tar, String digest, long atNanos) {
  boolean isSmall() {
    return tar.bytes() <= Pack.MOST_BYTES_A_PART;
  }
}

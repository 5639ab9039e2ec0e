package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.ReceivedUpload;

/**
 * An upload whose tar is on this node.
 *
 * @param found the run that had its name when it arrived, or null
 */
public record ArrivedUpload(UploadRequest request, RunRow found, ReceivedUpload tar) {
  boolean isSmall() {
    return tar.bytes() <= Pack.MOST_BYTES_A_PART;
  }
}

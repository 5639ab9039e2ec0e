package io.cutcheck.cluster.catalog.file;

import io.cutcheck.cluster.common.Blob;
import java.util.List;

/**
 * A file that a writer has stored durably, and offers to a command.
 *
 * @param name chosen by the store, and never used again
 * @param replicas the nodes that are to keep it; none in a bucket
 * @param stamp the position that the writer knew before it stored the file
 */
public record StoredFile(String name, Blob blob, List<String> replicas, long stamp) {
  public StoredFile {
    replicas = List.copyOf(replicas);
  }

  public FileSlice whole() {
    return new FileSlice(name, 0, blob);
  }

  public FileRow row() {
    return new FileRow(name, blob, replicas);
  }
}

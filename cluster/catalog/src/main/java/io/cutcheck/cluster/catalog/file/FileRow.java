package io.cutcheck.cluster.catalog.file;

import io.cutcheck.cluster.common.Blob;
import java.util.List;

/**
 * A file that something uses.
 *
 * @param replicas the nodes that are to keep it; none in a bucket
 */
public record FileRow(String name, Blob blob, List<String> replicas) {
  public FileRow {
    replicas = List.copyOf(replicas);
  }
}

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
  /** Begins the name of the folder of a file that several runs share. */
  public static final String PACK = "pack-";

  /** What is larger has a file of its own, whose cost is then small beside that of its bytes. */
  public static final int MOST_BYTES_A_PART = 1 << 20;

  public StoredFile {
    replicas = List.copyOf(replicas);
  }

  public FileSlice whole() {
    return new FileSlice(name, 0, blob);
  }

  public FileRow row() {
    return new FileRow(name, blob, replicas);
  }

  /** The last folder in a file's name: that of its run, or of its pack. */
  public static String folderOf(String name) {
    int end = name.lastIndexOf('/');
    return name.substring(name.lastIndexOf('/', end - 1) + 1, Math.max(0, end));
  }
}

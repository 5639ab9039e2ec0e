package io.cutcheck.cluster.keeper.head;

import io.cutcheck.cluster.archive.BucketArchive;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.rows.BlockPayloads;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A new leader puts the head into the bucket again, since its predecessor may have died before
 * that. In a copy of the bucket that ends just before the head, this would hide that the files are
 * missing too. They are always put before the block that names them.
 */
public final class HeadFiles {
  private HeadFiles() {}

  public static void requireIn(BucketArchive bucket, LogBlock head) throws IOException {
    if (bucket.has(head)) {
      return;
    }
    for (Row row : changesOf(bucket, head)) {
      if (row.value() != null
          && row.key().startsWith(FileTable.FILES.key())
          && !bucket.hasFile(row.key().lastText())) {
        throw new Unavailable(
            "%s lacks %s, and %s, which that names; is this an old copy of the bucket?"
                .formatted(bucket.location(), head, row.key().lastText()));
      }
    }
  }

  /** Large changes begin in earlier blocks. */
  private static List<Row> changesOf(BucketArchive bucket, LogBlock head) throws IOException {
    var earlier = new ArrayList<byte[]>();
    for (LogBlock block = head; !BlockPayloads.isFirst(block.payload()); ) {
      block = bucket.predecessorOf(block);
      earlier.addFirst(block.payload());
    }
    var payloads = new BlockPayloads();
    earlier.forEach(payloads::pass);
    return payloads.completedBy(head.payload()).orElse(List.of());
  }
}

package io.cutcheck.cluster.archive;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The tests' catalog is the list of the numbers that its blocks carry. */
final class TestRows {
  private TestRows() {}

  static long valueOf(LogBlock block) {
    return ByteBuffer.wrap(block.payload()).getLong();
  }

  static SnapshotFile.ContentWriter writer(List<Long> rows) {
    List<Long> fixed = List.copyOf(rows);
    return file -> {
      var out = new DataOutputStream(file);
      for (long value : fixed) {
        out.writeLong(value);
      }
    };
  }

  /** As a keeper without rows does: from the newer snapshot, or else from the older. */
  static List<Long> load(LogArchive archive, LogBlock head)
      throws IOException, InterruptedException {
    try {
      return load(archive, head.snapshots().stream().findFirst(), head);
    } catch (MissingBlocks e) {
      if (head.snapshots().size() < 2) {
        throw e;
      }
      return load(archive, Optional.of(head.snapshots().getLast()), head);
    }
  }

  static List<Long> load(LogArchive archive, LongestChain chain)
      throws IOException, InterruptedException {
    return load(archive, chain.snapshot(), chain.last().orElseThrow());
  }

  static List<Long> load(LogArchive archive, Optional<Snapshot> from, LogBlock head)
      throws IOException, InterruptedException {
    var rows = new ArrayList<Long>();
    if (from.isPresent()) {
      archive.read(
          from.get(),
          (_, in) -> {
            for (var bytes = ByteBuffer.wrap(in.readAllBytes()); bytes.hasRemaining(); ) {
              rows.add(bytes.getLong());
            }
          });
    }
    BlockId after = from.map(Snapshot::at).orElse(BlockId.origin(head.id().cluster()));
    archive.replay(after, head, block -> rows.add(valueOf(block)));
    rows.add(valueOf(head));
    return rows;
  }
}

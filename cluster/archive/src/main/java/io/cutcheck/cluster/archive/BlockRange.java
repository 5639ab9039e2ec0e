package io.cutcheck.cluster.archive;

import java.nio.file.Path;
import java.util.Arrays;

/**
 * An unbroken chain of blocks that lie one after the other in a segment. It costs four bytes of
 * heap a block. A sound segment is one stretch, and damage splits it.
 *
 * @param after the predecessor of its first block
 * @param offsets where each record starts, and where the last ends. Longer stretches share the
 *     array, and write only beyond what this one reads
 */
record BlockRange(Path file, BlockId after, BlockId last, int[] offsets) {
  static BlockRange empty(Path file, BlockId after, int offset) {
    return new BlockRange(file, after, after, new int[] {offset});
  }

  BlockRange plus(LogBlock block) {
    int count = Math.toIntExact(block.position() - after.position());
    int[] longer = count < offsets.length ? offsets : Arrays.copyOf(offsets, 2 * count);
    longer[count] = end() + LogSegments.recordBytes(block);
    return new BlockRange(file, after, block.id(), longer);
  }

  boolean covers(BlockId id) {
    return id.cluster() == last.cluster()
        && id.position() > after.position()
        && id.position() <= last.position();
  }

  /** Where the record of this position starts. */
  int offsetOf(long position) {
    return offsets[Math.toIntExact(position - after.position() - 1)];
  }

  int end() {
    return offsetOf(last.position() + 1);
  }

  /** The same, up to a block that it is known to have. */
  BlockRange upTo(BlockId id) {
    return new BlockRange(file, after, id, offsets);
  }
}

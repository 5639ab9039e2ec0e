package io.cutcheck.trace.primitives;

import io.cutcheck.trace.primitives.SlabAllocator.Block;
import java.util.ArrayList;
import java.util.List;

/** Append-only records of bytes, in a chain of growing blocks. No record spans two blocks. */
public final class RecordBuffer {
  private static final int SMALLEST_BLOCK = 64;
  private static final int LARGEST_BLOCK = 1 << 13;

  // The next record is written at the end, and must not pass the limit.
  public byte[] bytes;
  public int end;
  int limit;

  private final SlabAllocator allocator;
  private final List<Block> full = new ArrayList<>(0);
  private int start;

  public RecordBuffer(SlabAllocator allocator) {
    this.allocator = allocator;
  }

  /** Makes room for so many bytes at the end. */
  public void reserve(int count) {
    if (count > limit - end) {
      nextBlock(count);
    }
  }

  private void nextBlock(int count) {
    int size = Math.clamp(2L * (limit - start), SMALLEST_BLOCK, LARGEST_BLOCK);
    if (end > start) {
      full.add(new Block(bytes, start, end));
    }
    Block block = allocator.allocate(Math.max(size, count));
    bytes = block.bytes();
    start = block.from();
    end = start;
    limit = block.to();
  }

  /** The records so far. No block is empty. */
  public List<Block> blocks() {
    var blocks = new ArrayList<>(full);
    if (end > start) {
      blocks.add(new Block(bytes, start, end));
    }
    return blocks;
  }
}

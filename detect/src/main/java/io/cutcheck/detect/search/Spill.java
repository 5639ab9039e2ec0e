package io.cutcheck.detect.search;

import java.util.ArrayList;
import java.util.List;

/** Storage for the part of a search that may not fit in memory. */
public interface Spill {
  Shelf open();

  /** Blocks of one search, used by one thread. A shelf that is full throws: it never drops. */
  interface Shelf extends AutoCloseable {
    /** Takes the block over, and returns its handle. */
    long put(byte[] block);

    byte[] get(long handle);

    @Override
    default void close() {}
  }

  /** For callers with no disk. */
  static Spill inMemory() {
    return () ->
        new Shelf() {
          private final List<byte[]> blocks = new ArrayList<>();
          private long room = Runtime.getRuntime().maxMemory() / 2;

          @Override
          public long put(byte[] block) {
            room -= block.length;
            if (room < 0) {
              throw new IllegalStateException("a search needs a disk, or a smaller budget");
            }
            blocks.add(block);
            return blocks.size() - 1;
          }

          @Override
          public byte[] get(long handle) {
            return blocks.get((int) handle);
          }
        };
  }
}

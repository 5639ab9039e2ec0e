package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.search.Spill;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/**
 * The frontiers of all levels so far, on a shelf. Each is divided by the hash of its cuts into
 * parts that fit memory, so that all repeats of a cut meet in one part. Earlier levels are kept for
 * the way back.
 */
final class Frontiers {
  private static final long WORDS_OUT_OF_A_PART = 1 << 18;
  private static final int LEAST_ROWS_OF_A_PART = 16;
  private static final int BUFFER_BYTES = 1 << 24;

  private final Layout layout;
  private final Spill.Shelf shelf;
  private final long rowsPerPart;
  private final IntArrayList firstPart = IntArrayList.of(0);
  private final IntArrayList firstPiece = IntArrayList.of(0);
  private final LongArrayList pieces = new LongArrayList();
  private final LongArrayList pending = new LongArrayList();
  private long pendingBytes;
  private long bytes;

  Frontiers(Layout layout, Spill.Shelf shelf) {
    this.layout = layout;
    this.shelf = shelf;
    long wordsPerRow = (layout.lanes() + 1L) * layout.rowWords();
    this.rowsPerPart = Math.max(LEAST_ROWS_OF_A_PART, WORDS_OUT_OF_A_PART / wordsPerRow);
  }

  /** Adds rows to the frontier in the making. */
  void add(byte[] block) {
    if (block.length > 0) {
      pending.add(shelf.put(block));
      pendingBytes += block.length;
    }
  }

  /** Makes the added rows the newest level. */
  void advance() {
    int parts = Math.toIntExact(Math.ceilDiv(pendingBytes / layout.rowBytes(), rowsPerPart));
    for (LongArrayList part : parts == 1 ? new LongArrayList[] {pending} : divide(parts)) {
      pieces.addAll(part);
      firstPiece.add(pieces.size());
    }
    firstPart.add(firstPiece.size() - 1);
    bytes = pendingBytes;
    pending.clear();
    pendingBytes = 0;
  }

  /** The newest level, counted from the first that was added here. */
  int newest() {
    return firstPart.size() - 2;
  }

  /** The size of the newest level. */
  long bytes() {
    return bytes;
  }

  int parts(int level) {
    return firstPart.getInt(level + 1) - firstPart.getInt(level);
  }

  byte[] block(int level, int part) {
    int index = firstPart.getInt(level) + part;
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    for (int piece = firstPiece.getInt(index); piece < firstPiece.getInt(index + 1); piece++) {
      block.writeBytes(shelf.get(pieces.getLong(piece)));
    }
    return block.toByteArray();
  }

  private LongArrayList[] divide(int parts) {
    LongArrayList[] divided = new LongArrayList[parts];
    LongArrayList[] buffers = new LongArrayList[parts];
    Arrays.setAll(divided, _ -> new LongArrayList());
    Arrays.setAll(buffers, _ -> new LongArrayList());
    int words = layout.rowWords();
    for (long handle : pending) {
      long[] rows = Layout.rows(shelf.get(handle));
      for (int row = 0; row < rows.length / words; row++) {
        int part = (int) Math.unsignedMultiplyHigh(layout.hash(rows, row), parts);
        buffers[part].addElements(buffers[part].size(), rows, row * words, words);
        if (buffers[part].size() >= BUFFER_BYTES / Long.BYTES / parts) {
          flush(buffers[part], divided[part]);
        }
      }
    }
    for (int part = 0; part < parts; part++) {
      flush(buffers[part], divided[part]);
    }
    return divided;
  }

  private void flush(LongArrayList buffer, LongArrayList part) {
    if (!buffer.isEmpty()) {
      part.add(shelf.put(Layout.block(buffer.elements(), buffer.size())));
      buffer.clear();
    }
  }
}

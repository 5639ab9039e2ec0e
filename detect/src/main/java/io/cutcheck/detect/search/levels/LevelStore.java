package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.search.Spill;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stores the frontier of each level of a breadth-first search, as packed chunks of cuts. The newest
 * is divided into ranges of rows, so that all repeats of a cut meet in one part, and most are made
 * in one part too and never leave it. No chunk is unpacked here, because this is the one thread
 * that all workers wait for. Earlier levels are kept for the way back.
 */
final class LevelStore {
  private static final long MOST_WORDS_OUT_OF_A_PART = 1 << 20;
  private static final long LEAST_WORDS_OUT_OF_A_PART = 1 << 17;
  private static final int PARTS_WANTED = 64;
  private static final int BYTES_BESIDE_THE_ROWS = 80;

  private final int lanes;
  private final int words;
  private final Spill.Shelf shelf;

  /** For each level, the handle of the block that lists its chunks. */
  private final LongArrayList levels = new LongArrayList();

  private List<Shelved> newest = List.of();
  private List<Shelved> pending = new ArrayList<>();

  private record Shelved(long handle, long[] first, long[] last, int rows, int bytes) {}

  LevelStore(int lanes, int words, Spill.Shelf shelf) {
    this.lanes = lanes;
    this.words = words;
    this.shelf = shelf;
  }

  /** Adds to the frontier in the making. */
  void add(PackedCuts chunk) {
    long handle = shelf.put(chunk.bytes());
    pending.add(
        new Shelved(handle, chunk.first(), chunk.last(), chunk.rows(), chunk.bytes().length));
  }

  /** Makes what was added the newest level. */
  void advance() {
    pending.sort(Comparator.comparing(Shelved::first, Arrays::compare));
    ByteBuffer handles = ByteBuffer.allocate(Long.BYTES * pending.size());
    pending.forEach(shelved -> handles.putLong(shelved.handle()));
    levels.add(shelf.put(handles.array()));
    newest = pending;
    pending = new ArrayList<>();
  }

  /** The newest level, counted from the first that was added here. */
  int newest() {
    return levels.size() - 1;
  }

  /** The size of the newest level. */
  long bytes() {
    return newest.stream().mapToLong(Shelved::bytes).sum();
  }

  /** The heap that it takes to know where the chunks of the last two levels are. */
  long indexBytes() {
    return (newest.size() + pending.size()) * (2L * Long.BYTES * words + BYTES_BESIDE_THE_ROWS);
  }

  /** Fetched one by one, in the order of their first rows. */
  Stream<PackedCuts> chunks(int level) {
    LongBuffer handles = ByteBuffer.wrap(shelf.get(levels.getLong(level))).asLongBuffer();
    return IntStream.range(0, handles.limit()).mapToObj(at -> chunk(handles.get(at)));
  }

  /** The newest level, fetched part by part. The ranges of the parts tile all rows. */
  Iterator<LevelPart> parts() {
    long wordsOutOfARow = Math.max(1L, lanes) * words;
    long wordsOut = wordsOutOfARow * newest.stream().mapToLong(Shelved::rows).sum();
    long ofAPart =
        Math.clamp(wordsOut / PARTS_WANTED, LEAST_WORDS_OUT_OF_A_PART, MOST_WORDS_OUT_OF_A_PART);
    return new Parts(Math.max(1, ofAPart / wordsOutOfARow));
  }

  private PackedCuts chunk(long handle) {
    return new PackedCuts(words, shelf.get(handle));
  }

  private final class Parts implements Iterator<LevelPart> {
    private final long rowsOfAPart;
    private final List<Shelved> reaching = new ArrayList<>();
    private int next;

    Parts(long rowsOfAPart) {
      this.rowsOfAPart = rowsOfAPart;
    }

    @Override
    public boolean hasNext() {
      return next < newest.size();
    }

    @Override
    public LevelPart next() {
      long[] from = newest.get(next).first();
      reaching.removeIf(shelved -> Arrays.compare(shelved.last(), from) < 0);
      for (long rows = 0; hasNext() && rows < rowsOfAPart; next++) {
        reaching.add(newest.get(next));
        rows += newest.get(next).rows();
      }
      long[] until = hasNext() ? newest.get(next).first() : LevelPart.beyondAll(from.length);
      return new LevelPart(from, until, reaching.stream().map(s -> chunk(s.handle())).toList());
    }
  }
}

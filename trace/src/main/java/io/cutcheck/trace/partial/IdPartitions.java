package io.cutcheck.trace.partial;

import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.primitives.RecordBuffer;
import io.cutcheck.trace.primitives.SlabAllocator;
import io.cutcheck.trace.primitives.SlabAllocator.Block;
import io.cutcheck.trace.text.JsonString;
import java.util.List;

/**
 * Message ids, numbered in the order in which they are added, and stored in partitions by hash. One
 * partition fits the processor's cache, so matching ids costs no trips to main memory.
 *
 * <p>A record is one word with the id's number and length, and then the id's bytes.
 */
public final class IdPartitions {
  public static final int PARTITION_BITS = 7;
  public static final int PARTITIONS = 1 << PARTITION_BITS;
  public static final int HEADER_BYTES = 8;

  private final RecordBuffer[] partitions = new RecordBuffer[PARTITIONS];
  private final SlabAllocator allocator;
  private int size;

  IdPartitions(SlabAllocator allocator) {
    this.allocator = allocator;
  }

  void add(JsonString id) {
    int number = (int) (ByteWords.hash(id.bytes, id.from, id.length) >>> -PARTITION_BITS);
    if (partitions[number] == null) {
      partitions[number] = new RecordBuffer(allocator);
    }
    append(partitions[number], id);
  }

  private void append(RecordBuffer partition, JsonString id) {
    partition.reserve(HEADER_BYTES + id.length + ByteWords.SHORT_BYTES);
    ByteWords.putWord(partition.bytes, partition.end, (long) size++ << 32 | id.length);
    ByteWords.copy(id.bytes, id.from, partition.bytes, partition.end + HEADER_BYTES, id.length);
    partition.end += HEADER_BYTES + id.length;
  }

  int size() {
    return size;
  }

  /** The partition's records, in the order in which they were added. */
  public List<Block> partition(int number) {
    return partitions[number] == null ? List.of() : partitions[number].blocks();
  }

  public static int numberAt(byte[] records, int at) {
    return (int) (ByteWords.word(records, at) >>> 32);
  }

  public static int lengthAt(byte[] records, int at) {
    return (int) ByteWords.word(records, at);
  }

  /** The id with this number, found by reading them all: for error messages. */
  public String textOf(int number) {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      for (Block block : partition(partition)) {
        byte[] records = block.bytes();
        for (int at = block.from(); at < block.to(); at += HEADER_BYTES + lengthAt(records, at)) {
          if (numberAt(records, at) == number) {
            return ByteWords.decode(records, at + HEADER_BYTES, lengthAt(records, at));
          }
        }
      }
    }
    throw new IllegalArgumentException("no id has the number " + number);
  }
}

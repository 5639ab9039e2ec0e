package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Blob;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HexFormat;

/**
 * Names a block, and through its hash the whole history up to it.
 *
 * @param cluster the random number with which the cluster was founded
 */
public record BlockId(long cluster, long position, String hash) {
  static final int HASH_BYTES = 32;

  public BlockId {
    if (position < 0 || !Blob.isHash(hash)) {
      throw new IllegalArgumentException("not a position and a hash: " + position + ", " + hash);
    }
  }

  /** What comes before block 1. */
  public static BlockId origin(long cluster) {
    return new BlockId(cluster, 0, "0".repeat(2 * HASH_BYTES));
  }

  /** Where a forced rebuild puts its snapshot. No block has this id. */
  public BlockId jumpTo(long later) {
    return new BlockId(cluster, later, hash);
  }

  void write(DataOutput out) throws IOException {
    out.writeLong(cluster);
    out.writeLong(position);
    out.write(HexFormat.of().parseHex(hash));
  }

  static BlockId read(DataInput in) throws IOException {
    return new BlockId(in.readLong(), in.readLong(), readHash(in));
  }

  static String readHash(DataInput in) throws IOException {
    var hash = new byte[HASH_BYTES];
    in.readFully(hash);
    return HexFormat.of().formatHex(hash);
  }

  @Override
  public String toString() {
    return "block " + position + " (" + hash.substring(0, 12) + ")";
  }
}

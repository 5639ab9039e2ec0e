package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Blob;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HexFormat;

/**
 * Names a {@link SnapshotFile}.
 *
 * @param at the last block that its rows include
 * @param file the SHA-256 and the size of the whole file
 */
public record Snapshot(BlockId at, Blob file) {
  void write(DataOutput out) throws IOException {
    at.write(out);
    out.write(HexFormat.of().parseHex(file.hash()));
    out.writeLong(file.bytes());
  }

  static Snapshot read(DataInput in) throws IOException {
    return new Snapshot(BlockId.read(in), new Blob(BlockId.readHash(in), in.readLong()));
  }

  @Override
  public String toString() {
    return "the snapshot at " + at;
  }
}

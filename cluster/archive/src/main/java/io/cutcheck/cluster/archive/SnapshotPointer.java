package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Sha256;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Tells a rebuild where a generation's blocks start. It repeats what blocks say, so all who write
 * one pointer write the same bytes, and a late put of it changes nothing.
 *
 * @param snapshots the newer first
 */
record SnapshotPointer(long cluster, List<Snapshot> snapshots) {
  static SnapshotPointer of(LogBlock block) {
    return new SnapshotPointer(block.id().cluster(), block.snapshots());
  }

  byte[] encode() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeLong(cluster);
    out.writeByte(snapshots.size());
    for (Snapshot snapshot : snapshots) {
      snapshot.write(out);
    }
    out.write(Sha256.newDigest().digest(bytes.toByteArray()));
    return bytes.toByteArray();
  }

  /** Empty if it is damaged. */
  static Optional<SnapshotPointer> decode(byte[] bytes) {
    try (var in = new DataInputStream(new ByteArrayInputStream(bytes))) {
      long cluster = in.readLong();
      var snapshots = new ArrayList<Snapshot>();
      for (int left = in.readUnsignedByte(); left > 0; left--) {
        snapshots.add(Snapshot.read(in));
      }
      var pointer = new SnapshotPointer(cluster, List.copyOf(snapshots));
      return Arrays.equals(bytes, pointer.encode()) ? Optional.of(pointer) : Optional.empty();
    } catch (IOException | IllegalArgumentException damaged) {
      return Optional.empty();
    }
  }
}

package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.LogBlock;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Objects;

/**
 * What {@code /head} holds.
 *
 * @param block the newest that has been chosen, or null
 * @param stopped why only a rebuild may choose another, or null
 */
record HeadValue(LogBlock block, String stopped) {
  private static final int MOST_CHARS = 2000;

  /** Bytes that are no head stop the cluster, as a head does that has gone back. */
  static HeadValue decode(byte[] value) {
    if (value != null && value.length == 0) {
      return new HeadValue(null, null);
    }
    try (var in =
        new DataInputStream(
            new ByteArrayInputStream(Objects.requireNonNullElse(value, new byte[0])))) {
      String why = in.readUTF();
      byte[] block = in.readAllBytes();
      return new HeadValue(
          block.length == 0 ? null : LogBlock.decode(block), why.isEmpty() ? null : why);
    } catch (IOException e) {
      return new HeadValue(null, "ZooKeeper's newest block is damaged");
    }
  }

  byte[] encode() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(bytes)) {
      out.writeUTF(
          stopped == null ? "" : stopped.substring(0, Math.min(MOST_CHARS, stopped.length())));
      if (block != null) {
        out.write(block.encoded());
      }
    }
    return bytes.toByteArray();
  }
}

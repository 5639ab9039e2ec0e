package io.cutcheck.cluster.keeper.head;

import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.keeper.NotServing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * What {@code /head} holds.
 *
 * @param block the newest that has been chosen, or null
 * @param stopped why only a rebuild may choose another, or null
 */
public record HeadValue(LogBlock block, NotServing stopped) {
  private static final int MOST_CHARS = 4000;

  /** Bytes that are no head stop the cluster, as a head does that has gone back. */
  public static HeadValue decode(byte[] value) {
    if (value.length == 0) {
      return new HeadValue(null, null);
    }
    try (var in = new DataInputStream(new ByteArrayInputStream(value))) {
      NotServing stopped =
          in.readBoolean()
              ? new NotServing(NotServing.Kind.valueOf(in.readUTF()), in.readUTF())
              : null;
      byte[] block = in.readAllBytes();
      return new HeadValue(block.length == 0 ? null : LogBlock.decode(block), stopped);
    } catch (IOException | IllegalArgumentException e) {
      return new HeadValue(
          null, NotServing.stoppedBy(new HistoryRollback("ZooKeeper's newest block is damaged")));
    }
  }

  byte[] encode() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(bytes)) {
      out.writeBoolean(stopped != null);
      if (stopped != null) {
        String why = stopped.getMessage();
        out.writeUTF(stopped.kind().name());
        out.writeUTF(why.substring(0, Math.min(MOST_CHARS, why.length())));
      }
      if (block != null) {
        out.write(block.encoded());
      }
    }
    return bytes.toByteArray();
  }
}

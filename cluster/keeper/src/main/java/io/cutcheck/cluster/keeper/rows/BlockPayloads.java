package io.cutcheck.cluster.keeper.rows;

import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.catalog.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Changes as the payloads of blocks. Large ones span several, each marked as the first, the last,
 * both or neither. A first one ends whatever a deposed leader has left unfinished.
 */
public final class BlockPayloads {
  private static final int FIRST = 1;
  private static final int LAST = 2;
  private static final int PART_BYTES = LogBlock.MOST_PAYLOAD_BYTES - 1;

  private final List<byte[]> parts = new ArrayList<>();

  public static List<byte[]> of(List<Row> changes) throws IOException {
    byte[] whole = RowCodec.encode(changes);
    var payloads = new ArrayList<byte[]>();
    for (int from = 0; from < whole.length; from += PART_BYTES) {
      int length = Math.min(PART_BYTES, whole.length - from);
      int marks = (from == 0 ? FIRST : 0) | (from + length == whole.length ? LAST : 0);
      payloads.add(
          ByteBuffer.allocate(1 + length).put((byte) marks).put(whole, from, length).array());
    }
    return payloads;
  }

  public static boolean isFirst(byte[] payload) {
    return (payload[0] & FIRST) != 0;
  }

  /** The changes that the payload completes. It is no part of later ones until it is passed. */
  public Optional<List<Row>> completedBy(byte[] payload) throws IOException {
    if ((payload[0] & LAST) == 0) {
      return Optional.empty();
    }
    var whole = new ByteArrayOutputStream();
    if ((payload[0] & FIRST) == 0) {
      parts.forEach(part -> whole.write(part, 1, part.length - 1));
    }
    whole.write(payload, 1, payload.length - 1);
    return Optional.of(RowCodec.decode(whole.toByteArray()));
  }

  public void pass(byte[] payload) {
    if (payload[0] != 0) {
      parts.clear();
    }
    if ((payload[0] & LAST) == 0) {
      parts.add(payload);
    }
  }
}

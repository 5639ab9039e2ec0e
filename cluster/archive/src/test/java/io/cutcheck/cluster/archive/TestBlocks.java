package io.cutcheck.cluster.archive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Blocks that no archive has made. */
final class TestBlocks {
  static final long CLUSTER = -7;
  static final BlockHome HOME = new BlockHome.Holders(List.of("a", "b", "c"));

  private TestBlocks() {}

  static byte[] payload(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  static LogBlock after(LogBlock previous, byte[] payload) {
    return previous.next(Optional.empty(), HOME, 1, payload);
  }

  static List<LogBlock> chain(int blocks, int payloadBytes) {
    var chain = new ArrayList<LogBlock>();
    chain.add(LogBlock.first(BlockId.origin(CLUSTER), Optional.empty(), HOME, 1, new byte[0]));
    while (chain.size() < blocks) {
      chain.add(after(chain.getLast(), new byte[payloadBytes]));
    }
    return chain;
  }
}

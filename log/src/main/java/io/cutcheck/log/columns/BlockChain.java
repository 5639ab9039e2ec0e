package io.cutcheck.log.columns;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32;

/** Where a sequence of blocks has got to: its bytes, its events and its running checksum. */
final class BlockChain {
  static final int INIT = 1;
  static final int END = 2;
  static final int OPEN = 4;

  /** The bytes of a file's header, and of a block's length and checksum. */
  static final int HEADER = 9;

  static final int FRAME = 8;

  static final VarHandle U32 =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int POLYNOMIAL = 0xEDB88320;

  private final CRC32 checksum = new CRC32();
  long bytes;
  long events;

  static byte[] header(int source) {
    return new byte[] {(byte) 0x89, 'C', 'U', 'T', '\r', '\n', 0, 1, (byte) source};
  }

  static int lengthAt(byte[] bytes, int at) {
    return (int) U32.get(bytes, at);
  }

  /** One that has just a file's header. */
  BlockChain(byte[] header) {
    checksum.update(header);
    bytes = header.length;
  }

  /** One that goes on from where the other is now. */
  BlockChain(BlockChain other) {
    bytes = other.bytes;
    events = other.events;
    // A CRC32 can't be set, so it gets the four bytes that lead to that state.
    int state = ~(int) other.checksum.getValue();
    for (int bit = 0; bit < Integer.SIZE; bit++) {
      state = state < 0 ? (state ^ POLYNOMIAL) << 1 | 1 : state << 1;
    }
    byte[] seed = new byte[Integer.BYTES];
    U32.set(seed, 0, ~state);
    checksum.update(seed);
  }

  /** Adds a block, and returns the checksum that it must have. Overwrites the one that it has. */
  int add(byte[] block, int length, long eventsInBlock) {
    U32.set(block, Integer.BYTES, length - FRAME);
    checksum.update(block, Integer.BYTES, length - Integer.BYTES);
    bytes += length;
    events += eventsInBlock;
    return (int) checksum.getValue();
  }
}

package io.cutcheck.detect.join.column;

import io.cutcheck.trace.Trace;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The low byte of each receipt's sender, so that two words tell which of the last sixteen receipts
 * may be from some process.
 */
public final class ReceiptSenders {
  /** An answer often rests on several replies, as of a quorum, and not only on the last. */
  public static final int RECENT = 2 * Long.BYTES;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long LOW_BITS = 0x7F * ONES;

  /**
   * Multiplying by this collects each byte's lowest bit in the highest byte, the last one lowest.
   */
  private static final long COLLECTOR = 0x8040_2010_0804_0201L;

  private final byte[] senders;

  ReceiptSenders(Trace trace) {
    int[] sends = trace.messages().sendsReceived();
    senders = new byte[RECENT + sends.length];
    for (int slot = 0; slot < sends.length; slot++) {
      senders[RECENT + slot] = (byte) trace.events().processOf(sends[slot]);
    }
  }

  /** Bit n is set if the receipt in the slot {@code end - 1 - n} may be from the process. */
  public int recentFrom(int process, int end) {
    long wanted = (process & 0xFF) * ONES;
    return zeroBytes((long) WORDS.get(senders, end) ^ wanted) << Long.BYTES
        | zeroBytes((long) WORDS.get(senders, end + Long.BYTES) ^ wanted);
  }

  private static int zeroBytes(long word) {
    return (int) ((~((word & LOW_BITS) + LOW_BITS | word | LOW_BITS) >>> 7) * COLLECTOR >>> 56);
  }
}

package io.cutcheck.detect.search.ledger;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** Writes numbers and arrays as bytes, and reads the arrays back. */
public final class WireWriter {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  public WireWriter put(long value) {
    bytes.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
    return this;
  }

  public WireWriter put(byte[] values) {
    put(values.length).bytes.writeBytes(values);
    return this;
  }

  public WireWriter put(int[] values) {
    ByteBuffer buffer = ByteBuffer.allocate(values.length * Integer.BYTES);
    buffer.asIntBuffer().put(values);
    return put(buffer.array());
  }

  public WireWriter put(BigInteger value) {
    return put(value.toByteArray());
  }

  public byte[] toBytes() {
    return bytes.toByteArray();
  }

  public static byte[] bytes(ByteBuffer in) {
    long length = in.getLong();
    if (length < 0 || length > in.remaining()) {
      throw new IllegalArgumentException("an array of " + length + " bytes is cut off");
    }
    byte[] values = new byte[(int) length];
    in.get(values);
    return values;
  }

  public static int[] ints(ByteBuffer in) {
    byte[] bytes = bytes(in);
    int[] values = new int[bytes.length / Integer.BYTES];
    ByteBuffer.wrap(bytes).asIntBuffer().get(values);
    return values;
  }

  public static BigInteger number(ByteBuffer in) {
    return new BigInteger(bytes(in));
  }
}

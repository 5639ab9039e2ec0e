package io.cutcheck.trace.primitives;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A SHA-256 of numbers, texts and arrays, each with its length, the same on every machine. */
public final class ArrayHasher {
  private static final int CHUNK = 1 << 11;

  private final MessageDigest hash = sha256();
  private final ByteBuffer buffer =
      ByteBuffer.allocate(CHUNK * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);

  private interface Copier {
    void copy(int from, int count);
  }

  public void add(long number) {
    hash.update(buffer.putLong(0, number).array(), 0, Long.BYTES);
  }

  public void add(String text) {
    add(text.toCharArray());
  }

  public void add(char[] all) {
    add(all.length, Character.BYTES, (from, count) -> buffer.asCharBuffer().put(all, from, count));
  }

  public void add(int[] all) {
    add(all.length, Integer.BYTES, (from, count) -> buffer.asIntBuffer().put(all, from, count));
  }

  public void add(long[] all) {
    add(all.length, Long.BYTES, (from, count) -> buffer.asLongBuffer().put(all, from, count));
  }

  private void add(int length, int width, Copier toBuffer) {
    add(length);
    for (int from = 0; from < length; from += CHUNK) {
      int count = Math.min(CHUNK, length - from);
      toBuffer.copy(from, count);
      hash.update(buffer.array(), 0, count * width);
    }
  }

  public String hex() {
    return HexFormat.of().formatHex(hash.digest());
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}

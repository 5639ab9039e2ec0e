package io.cutcheck.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A tuple of texts and numbers, encoded so that bytewise order is the tuples' order, and a tuple's
 * bytes begin those of every longer one that it begins.
 */
public final class Key implements Comparable<Key> {
  /** Begins every key. */
  public static final Key EMPTY = new Key(new byte[0]);

  private static final int TEXT = 1;
  private static final int NUMBER = 2;
  private static final int END = 0;

  /** Follows a zero that is part of a text. UTF-8 never has it, and no part begins with it. */
  private static final int ESCAPE = 0xfe;

  private static final int BEYOND = 3;
  private static final int MOST_BYTES_A_CHAR = 3;

  private final byte[] bytes;

  private Key(byte[] bytes) {
    this.bytes = bytes;
  }

  /** The caller gives up the array. */
  public static Key wrap(byte[] bytes) {
    return new Key(bytes);
  }

  /** With further parts: each a {@code String}, {@code Long} or {@code Integer}. */
  public Key with(Object... parts) {
    int most = bytes.length;
    for (Object part : parts) {
      most += part instanceof String text ? 2 + MOST_BYTES_A_CHAR * text.length() : 1 + Long.BYTES;
    }
    ByteBuffer out = ByteBuffer.allocate(most).put(bytes);
    for (Object part : parts) {
      switch (part) {
        case String text -> writeText(out, text);
        case Long number -> writeNumber(out, number);
        case Integer number -> writeNumber(out, number);
        default -> throw new IllegalArgumentException("not a part of a key: " + part);
      }
    }
    return new Key(Arrays.copyOf(out.array(), out.position()));
  }

  private static void writeText(ByteBuffer out, String text) {
    out.put((byte) TEXT);
    byte[] units = text.getBytes(UTF_8);
    if (text.indexOf(END) < 0) {
      out.put(units);
    } else {
      for (byte unit : units) {
        out.put(unit);
        if (unit == END) {
          out.put((byte) ESCAPE);
        }
      }
    }
    out.put((byte) END);
  }

  private static void writeNumber(ByteBuffer out, long number) {
    out.put((byte) NUMBER).putLong(number ^ Long.MIN_VALUE);
  }

  /** Sorts after this tuple and all that it begins, and before every later one. */
  public Key end() {
    byte[] beyond = Arrays.copyOf(bytes, bytes.length + 1);
    beyond[bytes.length] = BEYOND;
    return new Key(beyond);
  }

  /** The least key that sorts after this one. */
  public Key successor() {
    return new Key(Arrays.copyOf(bytes, bytes.length + 1));
  }

  /** Whether the other tuple is this one, or begins it. */
  public boolean startsWith(Key prefix) {
    return compareTo(prefix) >= 0 && compareTo(prefix.end()) < 0;
  }

  /** Each a {@code String} or a {@code Long}. The first part of a row's key is its table's name. */
  public List<Object> parts() {
    var parts = new ArrayList<Object>();
    ByteBuffer in = ByteBuffer.wrap(bytes);
    while (in.hasRemaining()) {
      parts.add(in.get() == TEXT ? readText(in) : (Object) (in.getLong() ^ Long.MIN_VALUE));
    }
    return parts;
  }

  private static String readText(ByteBuffer in) {
    var text = new ByteArrayOutputStream();
    while (true) {
      byte unit = in.get();
      if (unit == END) {
        if (!in.hasRemaining() || in.get(in.position()) != (byte) ESCAPE) {
          return text.toString(UTF_8);
        }
        in.get();
      }
      text.write(unit);
    }
  }

  /** Its last part, which is a text. */
  public String lastText() {
    return (String) parts().getLast();
  }

  /** Not a copy. */
  @JsonValue
  public byte[] bytes() {
    return bytes;
  }

  @JsonCreator
  static Key fromJson(byte[] bytes) {
    return new Key(bytes);
  }

  @Override
  public int compareTo(Key other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return parts().toString();
  }
}

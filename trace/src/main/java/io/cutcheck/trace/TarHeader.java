package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;

/** One header block of a tar, in the v7, ustar or GNU layout. */
record TarHeader(String path, long size, char type, String linkTarget) {
  static final int BLOCK = 512;

  private static final int CHECKSUM_AT = 148;
  private static final int CHECKSUM_BYTES = 8;

  static TarHeader parse(byte[] block) {
    long unsigned = 0;
    long signed = 0;
    for (int i = 0; i < BLOCK; i++) {
      byte b = i >= CHECKSUM_AT && i < CHECKSUM_AT + CHECKSUM_BYTES ? (byte) ' ' : block[i];
      unsigned += b & 0xff;
      signed += b;
    }
    long checksum = number(block, CHECKSUM_AT, CHECKSUM_BYTES);
    if (checksum != unsigned && checksum != signed) {
      throw BadLogException.malformed("a header's checksum is wrong");
    }
    boolean ustar = new String(block, 257, 6, ISO_8859_1).equals("ustar\0");
    String prefix = ustar ? text(block, 345, 155) : "";
    String path = (prefix.isEmpty() ? "" : prefix + "/") + text(block, 0, 100);
    return new TarHeader(path, number(block, 124, 12), (char) block[156], text(block, 157, 100));
  }

  /** The records of a pax header, each {@code "LENGTH key=value\n"}. */
  static Map<String, String> paxRecords(byte[] body) {
    var records = new HashMap<String, String>();
    String bytes = new String(body, ISO_8859_1);
    for (int at = 0; at < body.length; ) {
      int space = bytes.indexOf(' ', at);
      int equals = bytes.indexOf('=', at);
      long end = space < 0 ? -1 : at + decimal(bytes.substring(at, space));
      if (equals <= space || end <= equals || end > body.length || body[(int) end - 1] != '\n') {
        throw BadLogException.malformed("a pax header is damaged");
      }
      at = (int) end;
      records.put(bytes.substring(space + 1, equals), text(body, equals + 1, at - equals - 2));
    }
    return records;
  }

  static long decimal(String digits) {
    if (digits.isEmpty()
        || digits.length() > 18
        || !digits.chars().allMatch(c -> c >= '0' && c <= '9')) {
      throw BadLogException.malformed("a pax header has a bad number");
    }
    return Long.parseLong(digits);
  }

  static String text(byte[] bytes, int from, int most) {
    int length = 0;
    while (length < most && bytes[from + length] != 0) {
      length++;
    }
    return new String(bytes, from, length, UTF_8);
  }

  /** Octal, or GNU's base 256 where the first byte is 0x80. */
  private static long number(byte[] block, int from, int length) {
    long value = 0;
    if (block[from] == (byte) 0x80) {
      for (int i = 1; i < length; i++) {
        if (value >= 1L << 53) {
          throw BadLogException.malformed("a header has a bad number");
        }
        value = value << 8 | block[from + i] & 0xff;
      }
      return value;
    }
    for (char digit : text(block, from, length).trim().toCharArray()) {
      if (digit < '0' || digit > '7') {
        throw BadLogException.malformed("a header has a bad number");
      }
      value = value * 8 + digit - '0';
    }
    return value;
  }
}

package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.HexFormat;

/**
 * Reads UTF-8 with a few bytes that are none, as other tools' logs often have. As in Python (PEP
 * 383), each becomes half a surrogate pair of its own, so that different texts stay different.
 */
final class LosslessText {
  private LosslessText() {}

  /** Without a byte order mark. After one of UTF-16, as PowerShell writes it, the text is that. */
  static String of(byte[] bytes) {
    String start = HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, 2));
    return start.equals("fffe") || start.equals("feff")
        ? new String(bytes, UTF_16)
        : ofUtf8(bytes).replaceFirst("\\A\uFEFF", "");
  }

  private static String ofUtf8(byte[] bytes) {
    String usual = new String(bytes, UTF_8);
    if (usual.indexOf('\uFFFD') < 0) {
      return usual;
    }
    CharsetDecoder decoder = UTF_8.newDecoder();
    ByteBuffer in = ByteBuffer.wrap(bytes);
    CharBuffer out = CharBuffer.allocate(bytes.length);
    while (decoder.decode(in, out, true).isError()) {
      out.put((char) (Character.MIN_LOW_SURROGATE + Byte.toUnsignedInt(in.get())));
    }
    return out.flip().toString();
  }
}

package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;

/**
 * Reads UTF-8 with a few bytes that are none, as other tools' logs often have. As in Python (PEP
 * 383), each becomes half a surrogate pair of its own, so that different texts stay different.
 */
public final class LosslessText {
  private LosslessText() {}

  public static String of(byte[] bytes) {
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

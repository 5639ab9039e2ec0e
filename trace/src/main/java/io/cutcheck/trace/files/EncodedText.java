package io.cutcheck.trace.files;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.codec.BinaryDecoder;
import org.apache.commons.codec.DecoderException;
import org.apache.commons.codec.binary.Base32;
import org.apache.commons.codec.binary.Base64;
import org.apache.commons.codec.binary.Hex;

/**
 * Recognises text that stands for other bytes. A certificate, a token or a hash is such text too,
 * so what can be decoded is judged by what comes out.
 */
final class EncodedText {
  /** The start of an encrypted message, a uuencoded file, Ascii85, and a hex dump with offsets. */
  private static final Pattern OPAQUE =
      Pattern.compile(
          "\\s*(-----BEGIN (AGE ENCRYPTED FILE|PGP (MESSAGE|ARMORED FILE))|age-encryption\\.org/"
              + "|begin(-base64)? [0-7]{3,4} \\S|<~[!-z]{20}|0{6,8}:?( +\\p{XDigit}{2,8}){4})");

  private static final Pattern ARMOUR_OR_SPACE = Pattern.compile("-----[A-Z0-9 ]+-----|\\s+");

  /** Eight characters are a whole number of bytes in each of the encodings. */
  private static final int GROUP = 8;

  private record Encoding(Pattern alphabet, BinaryDecoder decoder) {}

  private static final List<Encoding> ENCODINGS =
      List.of(
          new Encoding(Pattern.compile("\\p{XDigit}+"), new Hex()),
          new Encoding(Pattern.compile("[A-Z2-7=]+"), new Base32()),
          new Encoding(Pattern.compile("[\\w+/=-]+"), new Base64()));

  private EncodedText() {}

  /** Whether a text that begins so can't be decoded here, or gives bytes that pass the test. */
  static boolean mayHold(String start, Predicate<byte[]> test) {
    if (OPAQUE.matcher(start).lookingAt()) {
      return true;
    }
    String digits = ARMOUR_OR_SPACE.matcher(start).replaceAll("");
    byte[] groups = digits.substring(0, digits.length() / GROUP * GROUP).getBytes(US_ASCII);
    try {
      for (Encoding encoding : ENCODINGS) {
        if (encoding.alphabet.matcher(digits).matches()
            && test.test(encoding.decoder.decode(groups))) {
          return true;
        }
      }
      return false;
    } catch (DecoderException e) {
      throw new IllegalStateException("its alphabet was checked", e);
    }
  }
}

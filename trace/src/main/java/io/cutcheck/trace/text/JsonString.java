package io.cutcheck.trace.text;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.primitives.ByteWords;
import java.util.Arrays;
import java.util.OptionalLong;

/** The JSON string that was read last, as UTF-8 without escapes. Copied only if it had any. */
public final class JsonString {
  private static final int MOST_DIGITS = 19;
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";

  public byte[] bytes;
  public int from;
  public int length;
  private byte[] copy = new byte[2 * ByteWords.SLACK];

  public static JsonString of(String string) {
    var text = new JsonString();
    for (int at = 0; at < string.length(); ) {
      int point = string.codePointAt(at);
      text.append(point);
      at += Character.charCount(point);
    }
    text.bytes = text.copy;
    return text;
  }

  /** Reads from just after an opening quote, and returns the place just after the closing one. */
  public int read(byte[] line, int start) {
    int at = ByteWords.plainTextEnd(line, start);
    while (line[at] < 0) {
      at = ByteWords.plainTextEnd(line, afterCharacter(line, at));
    }
    if (line[at] != '"') {
      return unescape(line, start);
    }
    bytes = line;
    from = start;
    length = at - start;
    return at + 1;
  }

  private int unescape(byte[] line, int start) {
    from = 0;
    length = 0;
    int at = start;
    while (line[at] != '"') {
      if (line[at] == '\\') {
        at = escape(line, at + 1);
      } else if (line[at] >= 0 && line[at] < ' ') {
        throw BadLogException.malformed(
            line[at] == '\n'
                ? "not JSON: the line ends inside a string"
                : "not JSON: a control character in a string must be escaped");
      } else {
        int end = line[at] < 0 ? afterCharacter(line, at) : ByteWords.plainTextEnd(line, at);
        reserve(end - at);
        System.arraycopy(line, at, copy, length, end - at);
        length += end - at;
        at = end;
      }
    }
    bytes = copy;
    return at + 1;
  }

  private int escape(byte[] line, int at) {
    int simple = ESCAPES.indexOf(line[at]);
    if (simple >= 0) {
      append(ESCAPED.charAt(simple));
      return at + 1;
    }
    char unit = unit(line, at);
    if (Character.isHighSurrogate(unit) && line[at + 5] == '\\' && line[at + 6] == 'u') {
      char low = unit(line, at + 6);
      if (Character.isLowSurrogate(low)) {
        append(Character.toCodePoint(unit, low));
        return at + 11;
      }
    }
    append(unit);
    return at + 5;
  }

  private static char unit(byte[] line, int at) {
    int unit = line[at] == 'u' ? 0 : -1;
    for (int i = 1; i <= 4; i++) {
      unit = unit << 4 | Character.digit(line[at + i], 16);
    }
    if (unit < 0) {
      throw BadLogException.malformed("not JSON: a string has a bad escape");
    }
    return (char) unit;
  }

  private void append(int point) {
    reserve(4);
    int more = point < 0x80 ? 0 : point < 0x800 ? 1 : point < 0x10000 ? 2 : 3;
    copy[length++] = (byte) (more == 0 ? point : 0xff80 >> more | point >> 6 * more);
    while (more-- > 0) {
      copy[length++] = (byte) (0x80 | point >> 6 * more & 0x3f);
    }
  }

  private void reserve(int count) {
    int needed = length + count + ByteWords.SLACK;
    if (needed > copy.length) {
      copy = Arrays.copyOf(copy, needed + needed / 2);
    }
  }

  private static int afterCharacter(byte[] line, int at) {
    int size = sizeOfCharacter(line, at);
    if (size == 0) {
      throw BadLogException.malformed("a string is not valid UTF-8");
    }
    return at + size;
  }

  /** That of one with several bytes, by table 3-7 of the Unicode standard; 0 if it is invalid. */
  static int sizeOfCharacter(byte[] line, int at) {
    int lead = line[at] & 0xff;
    int second = line[at + 1] & 0xff;
    int size = lead < 0xe0 ? 2 : lead < 0xf0 ? 3 : 4;
    boolean valid =
        lead >= 0xc2
            && lead <= 0xf4
            && second >= (lead == 0xe0 ? 0xa0 : lead == 0xf0 ? 0x90 : 0x80)
            && second <= (lead == 0xed ? 0x9f : lead == 0xf4 ? 0x8f : 0xbf);
    for (int i = 2; i < size; i++) {
      valid &= (line[at + i] & 0xc0) == 0x80;
    }
    return valid ? size : 0;
  }

  /** Becomes the prefix, which must be another string, and then a number that is not negative. */
  public JsonString spell(JsonString prefix, long number) {
    int digits = ByteWords.digitsOf(number);
    from = 0;
    length = 0;
    reserve(prefix.length + digits);
    bytes = copy;
    ByteWords.copy(prefix.bytes, prefix.from, copy, 0, prefix.length);
    length = prefix.length + digits;
    long rest = number;
    for (int at = length - 1; at >= prefix.length; at--) {
      copy[at] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    return this;
  }

  /** Its value, if it is the plain decimal text of a 64-bit integer. */
  public OptionalLong integer() {
    boolean negative = length > 1 && bytes[from] == '-';
    int first = negative ? from + 1 : from;
    int digits = from + length - first;
    if (digits == 0 || digits > MOST_DIGITS || bytes[first] == '0' && length > 1) {
      return OptionalLong.empty();
    }
    long value = 0;
    for (int at = first; at < from + length; at++) {
      if (bytes[at] < '0' || bytes[at] > '9') {
        return OptionalLong.empty();
      }
      value = value * 10 + bytes[at] - '0';
    }
    // Nineteen digits fit 64 bits without a sign.
    return value >= 0 || negative && value == Long.MIN_VALUE
        ? OptionalLong.of(negative ? -value : value)
        : OptionalLong.empty();
  }

  public String quoted() {
    return BadLogException.quote(toString());
  }

  @Override
  public String toString() {
    return ByteWords.decode(bytes, from, length);
  }
}

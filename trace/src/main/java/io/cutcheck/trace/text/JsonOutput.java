package io.cutcheck.trace.text;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.primitives.ByteWords;
import java.util.Arrays;
import java.util.HexFormat;

/** JSON text that is being written, with no spaces and as few escapes as may be. */
public final class JsonOutput {
  private static final JsonString NOTHING = JsonString.of("");
  private static final String ESCAPED = "\"\\\b\f\n\r\t";
  private static final String ESCAPES = "\"\\bfnrt";

  public byte[] bytes = new byte[2 * ByteWords.SLACK];
  public int length;

  private final JsonString digits = new JsonString();

  public JsonOutput add(char ascii) {
    reserve(1);
    bytes[length++] = (byte) ascii;
    return this;
  }

  public JsonOutput add(String ascii) {
    reserve(ascii.length());
    for (int i = 0; i < ascii.length(); i++) {
      bytes[length++] = (byte) ascii.charAt(i);
    }
    return this;
  }

  public JsonOutput add(byte[] text, int from, int count) {
    reserve(count);
    ByteWords.copy(text, from, bytes, length, count);
    length += count;
    return this;
  }

  /** Adds a comma, unless a list or an object has just been opened. */
  public JsonOutput next() {
    return bytes[length - 1] == '{' || bytes[length - 1] == '[' ? this : add(',');
  }

  public JsonOutput integer(long value) {
    return value < 0
        ? add(Long.toString(value))
        : add(digits.spell(NOTHING, value).bytes, 0, digits.length);
  }

  /** The fraction is in units of 1 / {@link Timestamps#ONE}, and is added to the floor. */
  public void decimal(long floor, long fraction) {
    if (fraction == 0) {
      integer(floor);
      return;
    }
    if (floor < 0) {
      add('-');
    }
    integer(floor < 0 ? ~floor : floor);
    int point = length;
    integer(Timestamps.ONE + (floor < 0 ? Timestamps.ONE - fraction : fraction));
    bytes[point] = '.';
    while (bytes[length - 1] == '0') {
      length--;
    }
  }

  public JsonOutput string(JsonString text) {
    return add('"').escaped(text).add('"');
  }

  /** A string's content, without its quotes. */
  public JsonOutput escaped(JsonString text) {
    int end = text.from + text.length;
    int plain = text.from;
    for (int at = plain; at < end; at++) {
      byte next = text.bytes[at];
      int surrogate = next == (byte) 0xed ? Wtf8.surrogateAt(text.bytes, at) : 0;
      if (surrogate != 0 || next == '"' || next == '\\' || next >= 0 && next < ' ') {
        add(text.bytes, plain, at - plain);
        escape(surrogate != 0 ? surrogate : next);
        plain = at + (surrogate != 0 ? 3 : 1);
      }
    }
    return add(text.bytes, plain, end - plain);
  }

  private void escape(int unit) {
    int simple = ESCAPED.indexOf(unit);
    if (simple >= 0) {
      add('\\').add(ESCAPES.charAt(simple));
    } else {
      add("\\u").add(HexFormat.of().toHexDigits((char) unit));
    }
  }

  private void reserve(int count) {
    long needed = (long) length + count + ByteWords.SLACK;
    if (needed > bytes.length) {
      if (needed > 1 << 30) {
        throw BadLogException.tooLarge("an event is too long as JSON", "on its bytes", 1 << 30);
      }
      bytes = Arrays.copyOf(bytes, (int) (needed + needed / 2));
    }
  }
}

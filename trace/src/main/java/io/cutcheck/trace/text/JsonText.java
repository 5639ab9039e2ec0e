package io.cutcheck.trace.text;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.primitives.ByteWords;

/** Reads a text of a column log as JSON, by the grammar that a JSON log has. */
public final class JsonText {
  private final JsonCursor json = new JsonCursor();
  private byte[] line = {};

  public boolean isValue(JsonString text) {
    try {
      start(text);
      json.skipValue();
      json.endLine();
      return json.position() == text.length;
    } catch (BadLogException _) {
      return false;
    }
  }

  /** No spacing may surround it. */
  public boolean isNumber(JsonString text) {
    try {
      start(text);
      json.skipNumber("");
      return json.position() == text.length && !JsonCursor.isSpace(line[0]);
    } catch (BadLogException _) {
      return false;
    }
  }

  /** The text must be a number. */
  public DecimalNumber number(JsonString text) {
    start(text);
    return DecimalNumber.parse(line, 0, text.length);
  }

  private void start(JsonString text) {
    if (line.length <= text.length + ByteWords.SLACK) {
      line = new byte[text.length + 2 * ByteWords.SLACK];
    }
    System.arraycopy(text.bytes, text.from, line, 0, text.length);
    line[text.length] = '\n';
    json.start(line, 0);
  }
}

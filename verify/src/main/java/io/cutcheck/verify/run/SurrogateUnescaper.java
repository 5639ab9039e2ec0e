package io.cutcheck.verify.run;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * JSON text in which each escaped surrogate has become that character. A log may have one half of a
 * pair alone, which the JSON library refuses as an escape but takes as a character.
 */
final class SurrogateUnescaper extends Reader {
  /** An escaped backslash is matched too, so that its second half starts no escape. */
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:\\\\|u([dD][89a-fA-F]\\p{XDigit}{2}))");

  private final BufferedReader lines;
  private CharBuffer pending = CharBuffer.allocate(0);

  SurrogateUnescaper(InputStream utf8) {
    lines = new BufferedReader(new InputStreamReader(utf8, StandardCharsets.UTF_8.newDecoder()));
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    if (!pending.hasRemaining()) {
      String line = lines.readLine();
      if (line == null) {
        return -1;
      }
      if (line.contains("\\u")) {
        line = ESCAPE.matcher(line).replaceAll(SurrogateUnescaper::replacement);
      }
      pending = CharBuffer.wrap((line + "\n").toCharArray());
    }
    return pending.read(CharBuffer.wrap(into, offset, length));
  }

  private static String replacement(MatchResult escape) {
    return escape.group(1) == null
        ? "$0"
        : String.valueOf((char) Integer.parseInt(escape.group(1), 16));
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }
}

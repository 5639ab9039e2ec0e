package io.cutcheck.trace;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32C;

/** The lines of a log among other text, as in a program's output with a banner or with prefixes. */
final class EmbeddedLines {
  private static final int MOST_OTHER_BYTES = 4 << 20;

  private final byte[] object = new byte[FileContent.HEAD_BYTES];
  private final Set<String> seen = new HashSet<>();
  private int length;
  private boolean prefixed;
  private boolean showsALog;
  private long checksum;

  private EmbeddedLines() {}

  /** Stops early if the text's start shows no log. Other text may be cut off, as by a crash. */
  static EmbeddedLines ofText(InputStream plain) {
    var lines = new EmbeddedLines();
    try {
      lines.read(plain, MOST_OTHER_BYTES);
    } catch (IOException _) {
      lines.endLine();
    }
    return lines;
  }

  static EmbeddedLines ofLog(InputStream plain) throws IOException {
    var lines = new EmbeddedLines();
    lines.read(plain, Long.MAX_VALUE);
    return lines;
  }

  private void read(InputStream plain, long mostOtherBytes) throws IOException {
    byte[] chunk = new byte[1 << 13];
    int count = 0;
    for (long done = 0; count >= 0 && (showsALog || done < mostOtherBytes); done += count) {
      count = plain.read(chunk);
      for (int at = 0; at < count; at++) {
        add(chunk[at]);
      }
    }
    endLine();
  }

  boolean showALog() {
    return showsALog;
  }

  /** A sum over the lines, so that of interleaved logs is the sum of theirs. */
  long checksum() {
    return checksum;
  }

  /** Zero bytes are passed over, for UTF-16 and for the hole in a rotated file. */
  private void add(byte next) {
    if (next == '\n' || next == '\r') {
      endLine();
    } else if (length == 0 && next != '{') {
      prefixed |= next > ' ';
    } else if (next != 0 && length < object.length) {
      object[length++] = next;
    }
  }

  private void endLine() {
    Set<String> keys = length == 0 ? Set.of() : FileContent.tellingKeysOf(object, length);
    if (!keys.isEmpty()) {
      var crc = new CRC32C();
      crc.update(object, 0, length);
      checksum += crc.getValue() + ((long) length << Integer.SIZE);
      seen.addAll(keys);
      // One key alone may be a setting or, after other words, a message that was printed.
      showsALog |=
          seen.size() > 1 && !Collections.disjoint(seen, FileContent.ACTIONS)
              || !prefixed
                  && !keys.contains("init")
                  && !Collections.disjoint(keys, FileContent.ACTIONS);
    }
    length = 0;
    prefixed = false;
  }
}

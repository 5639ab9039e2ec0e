package io.cutcheck.trace.files;

import io.cutcheck.trace.BadLogException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * The file {@code ._NAME} in which macOS keeps the extended attributes of {@code NAME}, in a tar or
 * on a disk that has no place for them. No log starts as it does.
 */
public final class AppleDouble {
  public static final String PREFIX = "._";

  private static final byte[] MAGIC = {0x00, 0x05, 0x16, 0x07};

  private AppleDouble() {}

  public static boolean isStartOf(InputStream content) throws IOException {
    return Arrays.equals(content.readNBytes(MAGIC.length), MAGIC);
  }

  public static boolean is(Archive.Entry entry) throws IOException {
    if (!entry.name().startsWith(PREFIX) || entry.content() == null) {
      return false;
    }
    try (InputStream content = entry.content().open()) {
      return isStartOf(content);
    } catch (BadLogException _) {
      return false;
    }
  }
}

package io.cutcheck.trace;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Loads zstd's native library. Left alone, that unpacks itself into the temporary folder on first
 * use, and if that folder is read-only or allows no programs, fails for the rest of the process.
 */
public final class ZstdLibrary {
  private ZstdLibrary() {}

  /** Tries the temporary folder, and then this one. */
  public static void load(Path fallback) throws IOException {
    try {
      Native.load();
    } catch (LinkageError inTemporaryFolder) {
      try {
        Native.load(fallback.toFile());
      } catch (LinkageError e) {
        throw new IOException(advice(inTemporaryFolder), e);
      }
    }
  }

  /** Whether the error comes from this library's failing to load. */
  public static boolean isCauseOf(LinkageError error) {
    return String.valueOf(error.getMessage()).contains("zstd");
  }

  public static String advice(LinkageError error) {
    return ("zstd can't be loaded from the temporary folder %s (%s). Name one that is writable and"
            + " allows programs, as in CUTCHECK_JAVA_OPTS=-Djava.io.tmpdir=/var/tmp")
        .formatted(
            System.getProperty("java.io.tmpdir"),
            String.valueOf(error.getMessage()).lines().findFirst().orElse(""));
  }
}

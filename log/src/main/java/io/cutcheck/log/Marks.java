package io.cutcheck.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/** Makes the files that get a run rejected, though the machine may be short of everything. */
final class Marks {
  private Marks() {}

  /**
   * Fails if the mark exists.
   *
   * @param log any file in its folder
   */
  static void make(Path mark, Path log) throws IOException {
    try {
      Files.createFile(mark);
    } catch (IOException perhapsNoDescriptor) {
      try {
        Files.createLink(mark, log);
      } catch (IOException perhapsNoLog) {
        // This comes last, since an object store keeps no empty folder.
        Files.createDirectory(mark);
      }
    }
  }

  /** For the name of a mark that its maker may remove. It takes no file descriptor. */
  static String token() {
    return Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  static boolean exists(Path mark) {
    return Files.exists(mark, LinkOption.NOFOLLOW_LINKS);
  }
}

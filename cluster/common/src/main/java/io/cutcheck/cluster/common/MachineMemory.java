package io.cutcheck.cluster.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;

/**
 * Small files that outlive a process but are on no disk, so that no restore takes them back. A
 * reboot loses them, and not every system has a folder for them.
 */
public final class MachineMemory {
  private static final Path FOLDER = Path.of("/dev/shm");

  private MachineMemory() {}

  public static Path folder() {
    return FOLDER;
  }

  public static boolean exists() {
    try {
      return Files.getFileStore(FOLDER).type().equals("tmpfs");
    } catch (IOException e) {
      return false;
    }
  }

  /** Every user may write to that folder. */
  public static boolean isOurs(Path file) throws IOException {
    return Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
        && Files.getOwner(file, LinkOption.NOFOLLOW_LINKS)
            .equals(Files.getOwner(Path.of("/proc/self")));
  }

  /** Removes those of clusters that are long gone. */
  public static void removeBefore(String prefix, Instant time) throws IOException {
    try (var all = Files.newDirectoryStream(FOLDER, prefix + "*")) {
      for (Path file : all) {
        try {
          if (isOurs(file) && Files.getLastModifiedTime(file).toInstant().isBefore(time)) {
            Files.delete(file);
          }
        } catch (NoSuchFileException gone) {
          // Another node was first.
        }
      }
    }
  }
}

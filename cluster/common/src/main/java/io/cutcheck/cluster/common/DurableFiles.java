package io.cutcheck.cluster.common;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** The steps by which a file comes to outlast a power cut. */
public final class DurableFiles {
  private DurableFiles() {}

  public static void createFolder(Path folder) throws IOException {
    Path whole = folder.toAbsolutePath();
    if (!Files.isDirectory(whole)) {
      createFolder(whole.getParent());
      Files.createDirectories(whole);
      syncFolder(whole.getParent());
    }
  }

  /** Afterwards the target is the old file or the new one, and never a part of either. */
  public static void publish(Path written, Path target) throws IOException {
    sync(written);
    Files.move(
        written, target, StandardCopyOption.ATOMIC_MOVE, StandardCopyOption.REPLACE_EXISTING);
    syncFolder(target.toAbsolutePath().getParent());
  }

  public static void sync(Path file) throws IOException {
    try (var channel = FileChannel.open(file, READ)) {
      channel.force(true);
    }
  }

  /** Only the machine's own file system can open a folder. */
  public static void syncFolder(Path folder) throws IOException {
    if (folder.getFileSystem().equals(FileSystems.getDefault())) {
      try (var channel = FileChannel.open(folder, READ)) {
        channel.force(true);
      }
    }
  }

  /** Gives a synced file a second name: by a hard link or, where there are none, by a copy. */
  public static void link(Path file, Path name) throws IOException {
    Path draft = name.resolveSibling("." + UUID.randomUUID());
    try {
      try {
        Files.createLink(draft, file);
      } catch (UnsupportedOperationException | FileSystemException noLinks) {
        sync(Files.copy(file, draft));
        if (Files.mismatch(file, draft) >= 0) {
          throw new IOException("the disk has damaged a copy of " + file, noLinks);
        }
      }
      Files.move(draft, name, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft); // A rename onto another name of the same file leaves both.
    }
  }

  /** Whether it has a name that {@link #link} uses for a moment. */
  public static boolean isDraft(Path file) {
    return file.getFileName().toString().matches("\\.[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{8}");
  }

  /** Sorted. A missing folder is empty. */
  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    } catch (NoSuchFileException missing) {
      return List.of();
    }
  }
}

package io.cutcheck.cluster.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** File operations whose effect survives a loss of power once they have returned. */
final class DurableFiles {
  private DurableFiles() {}

  /** Gives a synced file a second name: by a hard link or, where there are none, by a copy. */
  static void link(Path file, Path name) throws IOException {
    Path draft = name.resolveSibling("." + UUID.randomUUID());
    try {
      try {
        Files.createLink(draft, file);
      } catch (UnsupportedOperationException | FileSystemException noLinks) {
        sync(Files.copy(file, draft));
      }
      Files.move(draft, name, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft); // A rename onto another name of the same file leaves both.
    }
  }

  /** Whether it has a name that {@link #link} uses for a moment. */
  static boolean isDraft(Path file) {
    return file.getFileName().toString().matches("\\.[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{8}");
  }

  static void sync(Path fileOrFolder) throws IOException {
    if (!fileOrFolder.getFileSystem().equals(FileSystems.getDefault())) {
      return; // Only the operating system has anything to sync, or can open a folder.
    }
    try (FileChannel channel = FileChannel.open(fileOrFolder, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Sorted. A missing folder is empty. */
  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    } catch (NoSuchFileException missing) {
      return List.of();
    }
  }
}

package io.cutcheck.cluster.archive;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** The steps by which a file comes to outlast a power cut. */
final class DurableFiles {
  private DurableFiles() {}

  static void createFolder(Path folder) throws IOException {
    Path whole = folder.toAbsolutePath();
    if (!Files.isDirectory(whole)) {
      createFolder(whole.getParent());
      Files.createDirectories(whole);
      syncFolder(whole.getParent());
    }
  }

  /** Afterwards the target is the old file or the new one, and never a part of either. */
  static void publish(Path written, Path target) throws IOException {
    sync(written);
    Files.move(
        written, target, StandardCopyOption.ATOMIC_MOVE, StandardCopyOption.REPLACE_EXISTING);
    syncFolder(target.toAbsolutePath().getParent());
  }

  static void sync(Path file) throws IOException {
    try (var channel = FileChannel.open(file, READ)) {
      channel.force(false);
    }
  }

  /** Only the machine's own file system can open a folder. */
  static void syncFolder(Path folder) throws IOException {
    if (folder.getFileSystem().equals(FileSystems.getDefault())) {
      try (var channel = FileChannel.open(folder, READ)) {
        channel.force(true);
      }
    }
  }

  /** Sorted; empty if there is no such folder. */
  static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }
}

package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.SharedRecords;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** File operations whose effect survives a loss of power once they have returned. */
final class DurableFiles {
  private DurableFiles() {}

  /** Replaces the file with an encoded record, atomically. Only the shared ones can be huge. */
  static void write(Path file, Object record) throws IOException {
    Path draft = file.resolveSibling("." + file.getFileName());
    if (record instanceof SharedRecords) {
      try (OutputStream out = Files.newOutputStream(draft)) {
        RecordCodec.write(record, out);
      }
    } else {
      Files.write(draft, RecordCodec.encode(record));
    }
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.getParent());
  }

  /** Empty if the file is missing or damaged. */
  static <T> Optional<T> read(Path file, Class<T> type) throws IOException {
    try {
      if (type == SharedRecords.class) {
        try (SeekableByteChannel channel = Files.newByteChannel(file)) {
          return RecordCodec.read(channel, type);
        }
      }
      return RecordCodec.decode(Files.readAllBytes(file), type);
    } catch (NoSuchFileException missing) {
      return Optional.empty();
    }
  }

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

package io.cutcheck.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/**
 * A folder with a file for each export that a listener has acknowledged. An exporter forgets its
 * spans then, so until the run is written this is their only lasting copy. It can be imported.
 */
public final class SavedExports {
  /** Says why the exports beside it are not the whole run. */
  static final String LOSS = "spans-are-missing.txt";

  /** A file that was not yet whole when the listener died, and so was never acknowledged. */
  static final String UNFINISHED = "export-not-finished.tmp";

  /** Is there from the start, until the listener has ended in good order. */
  static final String LISTENING = "listener-has-not-ended";

  /** How many spans each SDK has said that it started, once the listener has ended. */
  static final String COUNTS = "spans-started.properties";

  private final Path folder;
  private int count;

  private SavedExports(Path folder) {
    this.folder = folder;
  }

  /** Makes a new folder beside the run's, or inside it if only that can be written. */
  public static SavedExports beside(Path run) throws IOException {
    Path own = run.toAbsolutePath().normalize();
    Path parent = own.getParent() == null ? own : Files.createDirectories(own.getParent());
    Path place = Files.isDirectory(own) && !Files.isWritable(parent) ? own : parent;
    for (int taken = 0; ; taken++) {
      Path folder = place.resolve(own.getFileName() + ".exports" + (taken == 0 ? "" : taken + 1));
      try {
        Files.createFile(Files.createDirectory(folder).resolve(LISTENING));
        return new SavedExports(folder);
      } catch (FileAlreadyExistsException _) {
        // It has the spans of an earlier import that failed.
      }
    }
  }

  public Path folder() {
    return folder;
  }

  public synchronized int count() {
    return count;
  }

  /** The names keep the order of arrival, which the importer goes by. */
  synchronized void add(byte[] export) throws IOException {
    write(Long.toString(1_000_000_001L + count).substring(1) + ".otlp", export);
    count++;
  }

  synchronized void recordLoss(String why) throws IOException {
    write(LOSS, why.getBytes(UTF_8));
  }

  synchronized void endListening(SpanCounts counts) throws IOException {
    write(COUNTS, counts.saved());
    Files.delete(folder.resolve(LISTENING));
  }

  public synchronized void delete() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(folder);
  }

  private void write(String name, byte[] content) throws IOException {
    Path unfinished = folder.resolve(UNFINISHED);
    try (var out = new FileOutputStream(unfinished.toFile())) {
      out.write(content);
      out.getFD().sync();
    }
    Files.move(unfinished, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    sync(folder);
  }

  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}

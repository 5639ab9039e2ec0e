package io.cutcheck.cluster.client;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;

/** Packs a run's folder for upload. */
public final class Tars {
  private static final int MAX_DEPTH = 16;

  private Tars() {}

  /**
   * Writes the files that bear on the run's report, as they are. The same files give the same
   * bytes, which lets the cluster recognise a repeated upload without reading the logs.
   */
  public static void pack(Path folder, Path tar) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.walk(folder, MAX_DEPTH, FileVisitOption.FOLLOW_LINKS)) {
      files = all.filter(Tars::matters).sorted().toList();
    }
    try (var out =
        new TarArchiveOutputStream(
            new BufferedOutputStream(Files.newOutputStream(tar), 1 << 16), "UTF-8")) {
      out.setLongFileMode(TarArchiveOutputStream.LONGFILE_POSIX);
      out.setBigNumberMode(TarArchiveOutputStream.BIGNUMBER_POSIX);
      for (Path file : files) {
        var entry = new TarArchiveEntry(folder.relativize(file).toString());
        entry.setSize(Files.size(file));
        entry.setModTime(0);
        out.putArchiveEntry(entry);
        Files.copy(file, out);
        out.closeArchiveEntry();
      }
    }
  }

  private static boolean matters(Path file) {
    String name = String.valueOf(file.getFileName());
    return (name.contains(".jsonl") || name.equals("manifest.json")) && Files.isRegularFile(file);
  }
}

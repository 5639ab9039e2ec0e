package io.cutcheck.trace;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.compress.archivers.ArchiveEntry;
import org.apache.commons.compress.archivers.ArchiveInputStream;
import org.apache.commons.compress.archivers.ArchiveStreamFactory;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.CloseShieldInputStream;

/**
 * Compares the logs in an archive with those of the folder that it lies in. The archive may be that
 * run, one of its hosts, its core dumps, or another run.
 */
public final class ArchivedLogs {
  /** Nobody should wait for a core dump to be decompressed. */
  private static final long MOST_SKIPPED_BYTES = 64 << 20;

  private static final Set<String> READABLE =
      Set.of(
          CompressorStreamFactory.GZIP,
          CompressorStreamFactory.ZSTANDARD,
          CompressorStreamFactory.BZIP2);

  private enum Finding {
    NO_LOGS,
    SAME_LOGS,
    OTHER_LOGS,
    UNKNOWN
  }

  private final Map<String, Path> logsByProcess = new HashMap<>();

  private ArchivedLogs(List<Path> filesOfTheRun) {
    for (Path file : filesOfTheRun) {
      String name = file.getFileName().toString();
      if (Compression.of(name) instanceof Compression kind) {
        logsByProcess.put(kind.processOf(name), file);
      }
    }
  }

  /**
   * The archives in a run that have, or may have, logs that the run lacks.
   *
   * @param named whether the user gave this very folder as a run. The log format then says that its
   *     archives are ignored
   * @throws AmbiguousRuns if it was not named and an archive has other logs, or if it is rather a
   *     folder of packed runs, of which one was unpacked in place
   */
  public static List<Path> ignoredIn(Path run, boolean named) throws IOException, AmbiguousRuns {
    List<Path> archives = PackedFiles.archivesUnder(run);
    if (archives.isEmpty()) {
      return archives;
    }
    var logs = new ArchivedLogs(PackedFiles.childrenOf(run));
    var examples = new EnumMap<Finding, Path>(Finding.class);
    var ignored = new ArrayList<Path>();
    for (Path archive : archives) {
      Finding found = logs.in(archive);
      examples.put(found, archive);
      if (found == Finding.OTHER_LOGS || found == Finding.UNKNOWN) {
        ignored.add(archive);
      }
    }
    if (examples.get(Finding.OTHER_LOGS) instanceof Path other
        && (!named || examples.containsKey(Finding.SAME_LOGS))) {
      throw ambiguous(run, other, "has");
    }
    List<Path> numbered = ignored.stream().filter(it -> RunSeries.isOne(List.of(it))).toList();
    if (numbered.size() > 1 && RunSeries.isOne(numbered)) {
      throw ambiguous(run, numbered.getLast(), "may have");
    }
    return ignored;
  }

  private static AmbiguousRuns ambiguous(Path run, Path archive, String has) {
    return new AmbiguousRuns(
        "%s is read as one run, but %s %s other logs: move either to another folder"
            .formatted(run, archive, has));
  }

  private Finding in(Path archive) {
    try (Archive tar = TarArchive.open(archive, Limits.DEFAULT)) {
      for (Archive.Entry entry : tar.entries()) {
        if (entry.content() != null && isOtherLog(entry.name(), entry.content().open())) {
          return Finding.OTHER_LOGS;
        }
      }
      return tar.entries().stream().anyMatch(entry -> Compression.of(entry.name()) != null)
          ? Finding.SAME_LOGS
          : Finding.NO_LOGS;
    } catch (IOException | RejectedRun | BadLogException _) {
      return inStream(archive);
    }
  }

  /** For what has no index: it is compressed, a zip, or cut off. */
  private Finding inStream(Path archive) {
    try (var file = new BufferedInputStream(Files.newInputStream(archive));
        var plain = new BufferedInputStream(decompressed(file));
        ArchiveInputStream<?> entries =
            ArchiveStreamFactory.DEFAULT.createArchiveInputStream(plain)) {
      long bytesLeft = MOST_SKIPPED_BYTES;
      boolean hasLogs = false;
      while (entries.getNextEntry() instanceof ArchiveEntry entry) {
        String name = entry.getName().substring(entry.getName().lastIndexOf('/') + 1);
        if (isOtherLog(name, CloseShieldInputStream.wrap(entries))) {
          return Finding.OTHER_LOGS;
        }
        hasLogs |= Compression.of(name) != null;
        bytesLeft -= IOUtils.skip(entries, bytesLeft);
        if (bytesLeft == 0) {
          return Finding.UNKNOWN;
        }
      }
      return hasLogs ? Finding.SAME_LOGS : Finding.NO_LOGS;
    } catch (IOException | IllegalArgumentException _) {
      return Finding.UNKNOWN;
    }
  }

  private boolean isOtherLog(String name, InputStream content) throws IOException {
    Compression kind = Compression.of(name);
    if (kind == null || name.startsWith(AppleDouble.PREFIX)) {
      return false;
    }
    Path own = logsByProcess.get(kind.processOf(name));
    if (own == null || !Files.isRegularFile(own)) {
      return true;
    }
    try (var file = new BufferedInputStream(Files.newInputStream(own));
        InputStream ours = decompressed(file);
        InputStream theirs = decompressed(new BufferedInputStream(content))) {
      return !IOUtils.contentEquals(ours, theirs);
    }
  }

  private static InputStream decompressed(BufferedInputStream in) throws IOException {
    String format;
    try {
      format = CompressorStreamFactory.detect(in);
    } catch (CompressorException _) {
      return in;
    }
    return READABLE.contains(format)
        ? new CompressorStreamFactory(true).createCompressorInputStream(format, in)
        : in;
  }
}

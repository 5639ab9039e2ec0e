package io.cutcheck.trace.discovery;

import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.compression.RandomAccessBytes;
import io.cutcheck.trace.files.Archive;
import io.cutcheck.trace.files.TarArchive;
import io.cutcheck.trace.files.TarWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;

/**
 * A tar with one folder for each run. Each gives the tar that {@link Traces#writeTar} makes of it.
 */
public final class TarOfRuns implements Closeable {
  public static final int MOST_RUNS = 20_000;

  private final FileChannel channel;
  private final Map<String, List<Archive.Entry>> runs = new LinkedHashMap<>();
  private final Set<String> foldersLikeLogs = new HashSet<>();
  private final Set<String> noFolders = new HashSet<>();

  private TarOfRuns(FileChannel channel, Limits limits) throws IOException, RejectedRun {
    this.channel = channel;
    var tar = new TarArchive(channel, limits, this::note);
    if (tar.isSeekableZstd()) {
      throw new RejectedRun(Problem.Code.MALFORMED, TarArchive.COMPRESSED, null);
    }
    if (runs.size() > MOST_RUNS || foldersLikeLogs.size() > MOST_RUNS) {
      throw new RejectedRun(
          Problem.Code.TOO_LARGE, "the tar has more than " + MOST_RUNS + " folders", null);
    }
    for (Archive.Entry entry : tar.entries()) {
      foldersLikeLogs.remove(entry.path());
      add(entry);
    }
    foldersLikeLogs.forEach(mark -> add(new Archive.Entry(mark, 0, InputStream::nullInputStream)));
  }

  /** Rejects a tar that is damaged, or has too many entries. */
  public static TarOfRuns open(Path tar, Limits limits) throws IOException, RejectedRun {
    FileChannel channel = FileChannel.open(tar);
    try {
      return new TarOfRuns(channel, limits);
    } catch (IOException | RejectedRun | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  /** Packs folders of logs, whose names differ. Leaves the stream open. */
  public static void write(List<RunSource> folders, OutputStream out)
      throws IOException, RejectedRun {
    TarArchiveOutputStream tar = TarWriter.open(out);
    for (RunSource folder : folders) {
      try (Archive files = folder.open(Limits.DEFAULT)) {
        List<Archive.Entry> packed = files.packed(folder.progressHook);
        if (packed.isEmpty()) {
          tar.putArchiveEntry(new TarArchiveEntry(folder.name() + "/"));
          tar.closeArchiveEntry();
        }
        TarWriter.add(folder.name() + "/", packed, tar);
      }
    }
    tar.finish();
  }

  /** What may have been meant as a run is listed though it is no folder, so that it is missed. */
  private void note(String path, TarArchiveEntry header) {
    String run = runOf(path);
    if (path.isEmpty() || runs.size() > MOST_RUNS || foldersLikeLogs.size() > MOST_RUNS) {
      return;
    }
    if (run.equals(path) && !header.isDirectory()) {
      if (!mayBeRun(path, header)) {
        return;
      }
      noFolders.add(run);
    }
    runs.computeIfAbsent(run, _ -> new ArrayList<>());
    int end = (header.isDirectory() ? path + "/" : path).indexOf('/', run.length() + 1);
    if (end > 0 && Archive.isNoNameForAFolder(path.substring(0, end))) {
      foldersLikeLogs.add("%.1024s".formatted(path.substring(0, end)) + Archive.LIKE_A_LOG);
    }
  }

  private boolean mayBeRun(String name, TarArchiveEntry file) {
    return file.isSymbolicLink()
        || FolderOfRuns.mayBeRun(
            name, () -> RandomAccessBytes.of(channel).slice(file.getDataOffset(), file.getSize()));
  }

  /** A name that is far too long is cut, and stays too long. */
  private static String runOf(String path) {
    int slash = path.indexOf('/', 1);
    return path.substring(0, Math.min(200, slash < 0 ? path.length() : slash));
  }

  private void add(Archive.Entry entry) {
    String run = runOf(entry.path());
    if (entry.path().startsWith("/", run.length())) {
      runs.get(run)
          .add(
              new Archive.Entry(
                  entry.path().substring(run.length() + 1), entry.size(), entry.content()));
    }
  }

  /** In the tar's order. They may break the rule for names. */
  public List<String> names() {
    return List.copyOf(runs.keySet());
  }

  public boolean isFolder(String run) {
    return !noFolders.contains(run);
  }

  /** The run's tar has at least so many. */
  public long bytes(String run) {
    return TarWriter.bytes(Archive.of(runs.get(run), null).entries());
  }

  /** The same for a folder that is yet to be packed. */
  public static long bytes(RunSource folder) throws IOException, RejectedRun {
    try (Archive files = folder.open(Limits.DEFAULT)) {
      return TarWriter.bytes(files.entries());
    }
  }

  /** Leaves the stream open. */
  public void writeTar(String run, OutputStream out) throws IOException {
    TarWriter.write(Archive.of(runs.get(run), null), () -> {}, out);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

package io.cutcheck.cluster.store.disk;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.FileName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder {@code runs}, with one folder for each run that has files here. Nothing is kept in
 * memory for a file. Callers that change a run's folder hold its lock in {@link FileStamps}.
 */
public final class RunFolders {
  private static final Logger LOG = LoggerFactory.getLogger(RunFolders.class);
  private static final int COUNTED_AT_START = 10_000;

  /** So a walk takes about a tenth of a core, and never holds up calls for long. */
  private static final int RUNS_A_REST = 256;

  private static final Duration REST = Duration.ofMillis(100);

  /** Takes the files of one run. */
  public interface Visitor {
    void visit(List<FileName> files) throws IOException, InterruptedException;
  }

  private record Census(int runs, long files, long bytes) {
    static final Census NONE = new Census(0, 0, 0);
  }

  private final Path root;
  private final Clock clock;
  private final boolean ignoresCase;
  private final AtomicInteger runs = new AtomicInteger();
  private final AtomicLong fileCount = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong changes = new AtomicLong();

  private volatile boolean counted;

  RunFolders(Path store, Clock clock) throws IOException {
    this.clock = clock;
    root = Files.createDirectories(store.resolve(FileName.RUNS));
    Path shouted = store.resolve("RUNS");
    ignoresCase = Files.exists(shouted) && Files.isSameFile(shouted, root);
    DurableFiles.syncFolder(store);
    DurableFiles.syncFolder(store.toAbsolutePath().getParent());
    countFirst();
  }

  /** A large disk must not delay the start, so its figures are too low until the first recount. */
  private void countFirst() throws IOException {
    try (Stream<Path> folders = Files.list(root)) {
      Census found = Census.NONE;
      for (List<FileName> files :
          folders
              .map(this::readable)
              .filter(it -> !it.isEmpty())
              .limit(COUNTED_AT_START)
              .toList()) {
        found = plus(found, files);
      }
      set(found);
      counted = found.runs < COUNTED_AT_START;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  public Path root() {
    return root;
  }

  public Path path(FileName file) {
    return root.resolve(file.run()).resolve(file.leaf());
  }

  public boolean isCounted() {
    return counted;
  }

  public int runs() {
    return runs.get();
  }

  public long files() {
    return fileCount.get();
  }

  public long bytes() {
    return Math.max(0, bytes.get());
  }

  /** Gives a synced file this name too, in place of any that has it. */
  void add(FileName file, Path synced) throws IOException {
    Path folder = Files.createDirectories(path(file).getParent());
    requireSpelling(folder, file.run());
    boolean first = isEmpty(folder);
    long replaced = sizeOf(path(file));
    DurableFiles.link(synced, path(file));
    fileCount.addAndGet(replaced == 0 ? 1 : 0);
    count(first ? 1 : 0, Files.size(synced) - replaced);
  }

  /** Deletes the file or, if there is a target, moves it there. */
  void take(FileName file, Optional<Path> target) throws IOException {
    Path path = path(file);
    if (Files.notExists(path, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    long size = sizeOf(path);
    if (target.isPresent()) {
      Files.move(path, target.get(), StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.delete(path);
    }
    boolean last = isEmpty(path.getParent());
    fileCount.decrementAndGet();
    count(last ? -1 : 0, -size);
    if (last) {
      Files.delete(path.getParent());
    }
  }

  List<FileName> filesOf(String run) throws IOException {
    return DurableFiles.list(root.resolve(run)).stream()
        .flatMap(path -> FileName.of(run, path.getFileName().toString()).stream())
        .toList();
  }

  /** In no order. Files that come or go meanwhile may be missed. */
  public void forEachRun(Visitor visitor) throws IOException, InterruptedException {
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(root)) {
      int passed = 0;
      for (Path folder : folders) {
        if (++passed % RUNS_A_REST == 0) {
          clock.sleep(REST);
        }
        List<FileName> files = readable(folder);
        if (!files.isEmpty()) {
          visitor.visit(files);
        }
      }
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  /** Corrects the figures for what others have done to the folder, if it stands still meanwhile. */
  public void recount() throws IOException, InterruptedException {
    long before = changes.get();
    var found = new Census[] {Census.NONE};
    forEachRun(files -> found[0] = plus(found[0], files));
    if (changes.get() == before || !counted) {
      set(found[0]);
      counted = true;
    }
  }

  private Census plus(Census sum, List<FileName> files) {
    long size = files.stream().mapToLong(file -> sizeOf(path(file))).sum();
    return new Census(sum.runs + 1, sum.files + files.size(), sum.bytes + size);
  }

  private void set(Census found) {
    runs.set(found.runs);
    fileCount.set(found.files);
    bytes.set(found.bytes);
  }

  /** Zero if it can't be told. */
  public static long sizeOf(Path file) {
    try {
      return Files.size(file);
    } catch (IOException e) {
      return 0;
    }
  }

  private List<FileName> readable(Path folder) {
    String run = folder.getFileName().toString();
    try {
      return NameRule.isValid(run) ? filesOf(run) : List.of();
    } catch (IOException e) {
      LOG.debug("can't list the files of {}", run, e);
      return List.of();
    }
  }

  private void count(int moreRuns, long moreBytes) {
    changes.incrementAndGet();
    runs.addAndGet(moreRuns);
    bytes.addAndGet(moreBytes);
  }

  /** A file that was listed under another run's name would pass for a stray. */
  private void requireSpelling(Path folder, String run) throws IOException {
    String spelled = ignoresCase ? folder.toRealPath().getFileName().toString() : run;
    if (!spelled.equals(run)) {
      throw new Unavailable(
          "this node's disk ignores case, and has the run %s; give %s another name"
              .formatted(spelled, run));
    }
  }

  /** Also removes what a link that was cut short has left. */
  private static boolean isEmpty(Path folder) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
      for (Path entry : entries) {
        if (!DurableFiles.isDraft(entry)) {
          return false;
        }
        Files.delete(entry);
      }
      return true;
    } catch (NoSuchFileException missing) {
      return true;
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }
}

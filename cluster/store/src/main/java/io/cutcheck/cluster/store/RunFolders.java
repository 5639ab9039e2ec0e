package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder {@code runs}, with one folder for each run that has files here. Nothing is kept in
 * memory for a file. Callers that change a run's folder hold its lock in {@link FileStamps}.
 */
final class RunFolders {
  private static final Logger LOG = LoggerFactory.getLogger(RunFolders.class);

  /** Takes the files of one run. */
  interface Visitor<E extends Exception> {
    void visit(List<FileName> files) throws IOException, E;
  }

  private record Census(int runs, long files, long bytes) {}

  private final Path root;
  private final boolean ignoresCase;
  private final AtomicInteger runs = new AtomicInteger();
  private final AtomicLong fileCount = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong changes = new AtomicLong();

  RunFolders(Path store) throws IOException {
    root = Files.createDirectories(store.resolve(FileName.RUNS));
    Path shouted = store.resolve("RUNS");
    ignoresCase = Files.exists(shouted) && Files.isSameFile(shouted, root);
    DurableFiles.syncFolder(store);
    DurableFiles.syncFolder(store.toAbsolutePath().getParent());
    recount();
  }

  Path root() {
    return root;
  }

  Path path(FileName file) {
    return root.resolve(file.run()).resolve(file.leaf());
  }

  int runs() {
    return runs.get();
  }

  long files() {
    return fileCount.get();
  }

  long bytes() {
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
  <E extends Exception> void forEachRun(Visitor<E> visitor) throws IOException, E {
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(root)) {
      for (Path folder : folders) {
        List<FileName> files = readable(folder.getFileName().toString());
        if (!files.isEmpty()) {
          visitor.visit(files);
        }
      }
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  /** Corrects the figures for what others have done to the folder, if it stands still meanwhile. */
  void recount() throws IOException {
    long before = changes.get();
    var found = new Census[] {new Census(0, 0, 0)};
    forEachRun(
        files -> {
          long size = files.stream().mapToLong(file -> sizeOf(path(file))).sum();
          found[0] =
              new Census(found[0].runs + 1, found[0].files + files.size(), found[0].bytes + size);
        });
    if (changes.get() == before) {
      runs.set(found[0].runs);
      fileCount.set(found[0].files);
      bytes.set(found[0].bytes);
    }
  }

  /** Zero if it can't be told. */
  static long sizeOf(Path file) {
    try {
      return Files.size(file);
    } catch (IOException e) {
      return 0;
    }
  }

  private List<FileName> readable(String run) {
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

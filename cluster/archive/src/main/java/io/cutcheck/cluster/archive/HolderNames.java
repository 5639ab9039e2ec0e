package io.cutcheck.cluster.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The ids under which this disk has last run. Blocks list holders and members by id, and a node's
 * id changes with its host or port, so a disk must be able to answer for the node that it was.
 */
final class HolderNames {
  private static final int MOST = 16;

  private final Path file;
  private final ReentrantLock writing = new ReentrantLock();
  private volatile List<String> names;

  /** A damaged name matches no holder, so the disk then counts as silent. */
  HolderNames(Path file) throws IOException {
    this.file = file;
    names =
        Files.exists(file)
            ? new String(Files.readAllBytes(file), UTF_8).lines().limit(MOST).toList()
            : List.of();
  }

  /** The latest first. */
  List<String> all() {
    return names;
  }

  /** To be called at the start, and before a block is taken. */
  void use(String id) throws IOException {
    if (names.indexOf(id) != 0) {
      change(known -> Stream.concat(Stream.of(id), known));
    }
  }

  /** Another disk takes that node's blocks now. */
  void forget(String id) throws IOException {
    change(known -> known.filter(name -> !name.equals(id)));
  }

  private void change(UnaryOperator<Stream<String>> how) throws IOException {
    writing.lock();
    try {
      List<String> changed = how.apply(names.stream()).distinct().limit(MOST).toList();
      DurableFiles.createFolder(file.getParent());
      DurableFiles.publish(
          Files.write(file.resolveSibling(file.getFileName() + ".new"), changed), file);
      names = changed;
    } finally {
      writing.unlock();
    }
  }
}

package io.cutcheck.cluster;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Takes a folder for a node. A node overwrites and deletes files under a few names, so where no
 * node has run yet, those must be free, or hold what was copied from a node. It leaves all others
 * alone.
 */
final class DataFolder {
  private static final int DEEPEST = 100;
  private static final String CATALOG_MARK =
      "catalog-([0-9a-f-]{36}|before-3\\.0)|cluster-[0-9a-f-]+";
  private static final int MOST_HEARD_BYTES = 1 << 10;
  private static final Pattern ROCKS_FILE =
      Pattern.compile(
          "(CURRENT|IDENTITY|LOCK|LOG|MANIFEST-|OPTIONS-).*|[0-9]+\\.(sst|log|dbtmp)|librocksdb.*");

  private DataFolder() {}

  /** Returns the lock. A second process would take the first one's uploads for leftovers. */
  static Closeable claim(Path data) throws IOException {
    Path lock = Files.createDirectories(data).resolve("lock");
    boolean used =
        Files.isRegularFile(lock)
            && Files.size(lock) == 0
            && Files.isDirectory(data.resolve("tmp"))
            && Files.exists(data.resolve("probe"));
    Optional<Path> foreign = used ? Optional.empty() : foreignFile(data);
    // These names were free before 3.0, also in a folder that a node has used.
    if (foreign.isEmpty() && !has(data.resolve("store"), "cluster-[0-9a-f-]+")) {
      foreign = foreignCatalogFile(data);
    }
    if (foreign.orElse(null) instanceof Path file) {
      throw new IOException(
          file
              + " was not made by a node, which might overwrite or delete it. Give --data a folder"
              + " of its own");
    }
    var channel = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("another node is using " + data);
    }
    return channel;
  }

  private static Optional<Path> foreignFile(Path data) throws IOException {
    Path probe = data.resolve("probe");
    if (Files.exists(probe) && Files.size(probe) > 1) {
      return Optional.of(probe);
    }
    var found = new ArrayList<Path>();
    for (String keeper : List.of("keeper", "keeper.damaged")) {
      if (!has(data.resolve(keeper), "seal|version-2|lost\\+found")) {
        anyFile(data.resolve(keeper), _ -> true).ifPresent(found::add);
      }
    }
    Path store = data.resolve("store");
    if (!has(store, CATALOG_MARK)
        && anyFile(store.resolve("runs"), file -> Blob.isHash(file.getFileName().toString()))
            .isEmpty()) {
      for (String part :
          List.of("runs", "manifests", "set-aside", "unacknowledged", "shared-records")) {
        anyFile(store.resolve(part), _ -> true).ifPresent(found::add);
      }
    }
    if (!has(store, CATALOG_MARK) && !has(data.resolve("keeper"), "seal")) {
      found.addAll(ScratchFolder.leftoversIn(data.resolve("tmp")));
    }
    return found.stream().findFirst();
  }

  private static Optional<Path> foreignCatalogFile(Path data) throws IOException {
    var found = new ArrayList<Path>();
    Path heard = data.resolve("heard");
    if (Files.isDirectory(heard) || Files.exists(heard) && Files.size(heard) > MOST_HEARD_BYTES) {
      found.add(heard);
    }
    anyFile(
            data.resolve("rows"),
            file ->
                !file.getParent().endsWith("backups")
                    && !ROCKS_FILE.matcher(file.getFileName().toString()).matches())
        .ifPresent(found::add);
    if (!has(data.resolve("archive"), "log|snapshots|scratch")) {
      anyFile(data.resolve("archive"), _ -> true).ifPresent(found::add);
    }
    return found.stream().findFirst();
  }

  private static boolean has(Path folder, String names) throws IOException {
    if (!Files.isDirectory(folder)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.anyMatch(entry -> entry.getFileName().toString().matches(names));
    }
  }

  private static Optional<Path> anyFile(Path top, Predicate<Path> wanted) throws IOException {
    if (!Files.exists(top)) {
      return Optional.empty();
    }
    if (!Files.isDirectory(top)) {
      return Optional.of(top).filter(wanted);
    }
    try (Stream<Path> all =
        Files.find(
            top.toRealPath(), DEEPEST, (file, kind) -> !kind.isDirectory() && wanted.test(file))) {
      return all.findFirst();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}

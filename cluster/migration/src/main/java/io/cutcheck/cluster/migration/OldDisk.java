package io.cutcheck.cluster.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.migration.OldRecords.Manifest;
import io.cutcheck.cluster.migration.OldRecords.Note;
import io.cutcheck.cluster.migration.OldRecords.Shared;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What an old version kept in a node's {@code store} folder.
 *
 * <pre>
 * catalog-ID                      an empty file: whose the rest is
 * runs/RUN/HASH                   these stay where they are
 * manifests/RUN                   set-aside/RUN/manifest-HASH
 * notes/KIND,NAME,KEY             shared-records
 * </pre>
 */
record OldDisk(Path store) {
  private static final Logger LOG = LoggerFactory.getLogger(OldDisk.class);
  private static final String MARK = "catalog-";
  private static final String MANIFESTS = "manifests";
  private static final String SHARED = "shared-records";
  private static final String NOTICE =
      "Version 3.0 has upgraded this folder. This file keeps older versions from starting on it.\n";

  /** Version 1.0 takes it for another catalog's mark, which it can't delete. */
  private Path attic() {
    return store.resolve(MARK + "before-3.0");
  }

  /** The old catalogs that have marked it. There are none once it is upgraded. */
  List<String> catalogIds() {
    return list(store)
        .map(OldDisk::name)
        .filter(name -> name.matches(MARK + "[0-9a-f-]{36}"))
        .map(name -> name.substring(MARK.length()))
        .toList();
  }

  boolean isUpgraded() {
    return Files.exists(attic());
  }

  /** Whether it has a run or a suite that only an old catalog can account for. */
  boolean hasOldData() {
    return !catalogIds().isEmpty()
        && (runs().findAny().isPresent()
            || list(store.resolve(MANIFESTS)).findAny().isPresent()
            || read(store.resolve(SHARED), Shared.class)
                .filter(it -> !it.suites().isEmpty())
                .isPresent());
  }

  /** A damaged record is passed over, since another disk has it too. */
  void requireKnownTo(OldCatalogCheck tree, String node) {
    if (!catalogIds().stream().allMatch(tree::succeeds)) {
      if (hasOldData()) {
        throw UpgradeRefused.unsound("the disk of " + node + " is of another catalog");
      }
      return;
    }
    Stream<Path> setAside =
        list(store.resolve("set-aside"))
            .flatMap(OldDisk::list)
            .filter(file -> name(file).startsWith("manifest-"));
    OldTree.forEachConcurrently(
        Stream.concat(list(store.resolve(MANIFESTS)), setAside),
        file -> read(file, Manifest.class).ifPresent(tree::requireKnown));
    OldTree.forEachConcurrently(
        list(store.resolve("notes")),
        file ->
            read(file, Note.class)
                .ifPresent(note -> tree.requireKnown(name(file).replace(',', '/'), note)));
    read(store.resolve(SHARED), Shared.class).ifPresent(tree::requireKnown);
  }

  /** Without manifests, nothing tells an abandoned upload from a run that the tree has lost. */
  void listUnnamedRuns(OldCatalog catalog) throws IOException {
    if (Files.notExists(store.resolve(MANIFESTS)) && !catalogIds().isEmpty()) {
      List<String> unnamed =
          OldTree.concurrently(
                  runs(), run -> Optional.of(run).filter(_ -> catalog.run(run).isEmpty()))
              .flatMap(Optional::stream)
              .toList();
      if (!unnamed.isEmpty()) {
        Path file = Files.write(Files.createDirectories(attic()).resolve("unnamed-runs"), unnamed);
        LOG.warn("the catalog lacks the runs in {}. Their files are kept for good", file);
      }
    }
  }

  /** A line for each znode: its path, the transaction and the time that made it, and its JSON. */
  Path keepCopyOf(OldTree tree) throws IOException {
    Path file = Files.createDirectories(attic()).resolve("tree.gz");
    if (Files.notExists(file)) {
      Path draft = attic().resolve("tree.draft");
      try (var out =
          new PrintStream(new GZIPOutputStream(Files.newOutputStream(draft)), false, UTF_8)) {
        tree.walk(path -> tree.read(path).map(znode -> print(znode, out)));
        if (out.checkError()) {
          throw new IOException("can't write " + draft);
        }
      }
      sync(draft);
      Files.move(draft, file, ATOMIC_MOVE);
    }
    return file;
  }

  private static Stat print(OldTree.Znode znode, PrintStream out) {
    out.println(
        "%s %d %d %s"
            .formatted(
                znode.path(), znode.stat().getCzxid(), znode.stat().getCtime(), znode.text()));
    return znode.stat();
  }

  /** Moves the old records away, and leaves a file where later versions need a folder. */
  void mark() throws IOException {
    Files.writeString(Files.createDirectories(attic()).resolve("README"), NOTICE);
    for (String part : List.of(MANIFESTS, "notes", SHARED, "roster", "unacknowledged")) {
      Path old = store.resolve(part);
      if (Files.exists(old) && (Files.isDirectory(old) || !MANIFESTS.equals(part))) {
        Files.move(old, unusedInAttic(part), ATOMIC_MOVE);
      }
    }
    CrashPoint.UPGRADE_MARKING.reach();
    Files.writeString(store.resolve(MANIFESTS), NOTICE);
    Files.deleteIfExists(store.resolve("spare-room"));
    sync(attic());
    sync(store);
    for (String id : catalogIds()) {
      Files.move(store.resolve(MARK + id), attic().resolve(MARK + id), ATOMIC_MOVE);
    }
    sync(store);
  }

  /** An old program that was started half way through has made its folders anew. */
  private Path unusedInAttic(String name) {
    return Stream.iterate(name, taken -> taken + "~")
        .map(attic()::resolve)
        .filter(Files::notExists)
        .findFirst()
        .orElseThrow();
  }

  private static void sync(Path fileOrFolder) throws IOException {
    try (var channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }

  private Stream<String> runs() {
    return list(store.resolve("runs"))
        .filter(run -> list(run).findAny().isPresent())
        .map(OldDisk::name);
  }

  private static <T> Optional<T> read(Path file, Class<T> type) {
    try {
      return Files.isRegularFile(file) && !name(file).startsWith(".")
          ? OldJson.decode(Files.readAllBytes(file), type, file.toString())
          : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<Path> list(Path folder) {
    try (Stream<Path> entries = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
      return entries.sorted().toList().stream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String name(Path file) {
    return file.getFileName().toString();
  }
}

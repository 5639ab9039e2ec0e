package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.previous.LoneStore;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever the order of a cleaner's and a writer's steps, a record never names a removed file. */
class GarbageCollectorTest {
  @TempDir private static Path folder;
  private static LoneStore node;
  private static Catalog catalog;
  private static LocalReplicas disk;
  private static GarbageCollector cleaner;

  @BeforeAll
  static void start() throws IOException {
    node = LoneStore.start(folder);
    catalog = node.catalog();
    disk = node.store().disk();
    node.store().bind();
    cleaner = new GarbageCollector(catalog, node.store().folders(), node.self());
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  @Test
  void aWriterThatWasPausedPastTheCleanUpCannotCommit() throws IOException {
    RunEntry before = catalog.runs().read("paused");
    Blob trace = node.keep("paused", "logs");
    cleaner.collect("paused", false);
    assertThat(disk.sound("paused", trace)).isEmpty();
    assertThat(node.record(before, trace)).isFalse();

    RunEntry after = catalog.runs().read("paused");
    assertThat(node.record(after, node.keep("paused", "logs"))).isTrue();
    cleaner.collect("paused", true);
    assertThat(disk.sound("paused", trace)).isPresent();
  }

  @Test
  void aWriterFromBeforeADeletionCannotChangeTheNewRunOfThatName() throws IOException {
    node.record(catalog.runs().read("reborn"), node.keep("reborn", "first"));
    RunEntry first = catalog.runs().read("reborn");
    assertThat(catalog.runs().delete(first)).isTrue();
    Blob second = node.keep("reborn", "second");
    node.record(catalog.runs().read("reborn"), second);

    assertThat(catalog.change(first).put(first.record().renewed(1, null)).commit()).isFalse();
    assertThat(catalog.runs().delete(first)).isFalse();
    cleaner.collect("reborn", true);
    assertThat(disk.files("reborn")).containsExactly(second);
  }

  @Test
  void aRetryThatRacesTheCleanUpOfItsOwnLeftoversKeepsItsFile() throws Exception {
    for (int round = 0; round < 200; round++) {
      String run = "race-" + round;
      Blob trace = node.keep(run, "logs");
      var cleaning = new FutureTask<>(() -> clean(run));
      CompletableFuture.runAsync(cleaning);
      LockSupport.parkNanos(round * 15_000L);
      RunEntry entry = catalog.runs().read(run);
      boolean acknowledged = disk.confirm(run, trace, false) && node.record(entry, trace);
      cleaning.get();
      assertThat(!acknowledged || disk.sound(run, trace).isPresent()).as(run).isTrue();
    }
  }

  @Test
  void anotherClustersCatalogCondemnsNothing(@TempDir Path store) throws IOException {
    Files.createFile(store.resolve("catalog-another"));
    NodeDisk foreign = NodeDisk.open(store, node.store().scratch(), Clock.SYSTEM);
    try (HashedFile trace =
        node.store().scratch().spool(new ByteArrayInputStream(new byte[9]), 9)) {
      foreign.replicas().keep("foreign", trace);
      var misled = new GarbageCollector(catalog, foreign, node.self());
      assertThatThrownBy(() -> misled.collect("foreign", false)).isInstanceOf(Unavailable.class);
      assertThat(foreign.replicas().sound("foreign", trace.blob())).isPresent();
    }
    assertThatThrownBy(() -> foreign.replicas().bindTo(catalog))
        .hasMessageContaining("another catalog");
  }

  /** A node is a member, and so is given copies, a moment before it has read the catalog. */
  @Test
  void aStoreThatStartedEmptyIsNotForeignForItsFirstCopy(@TempDir Path data) throws IOException {
    Files.createFile(Files.createDirectory(data.resolve("store")).resolve("catalog-another"));
    try (LoneStore newcomer = LoneStore.start(data)) {
      newcomer.keep("early", "logs");
      newcomer.store().bind();
      assertThat(newcomer.store().disk().belongsTo(newcomer.catalog())).isTrue();
    }
  }

  private static Void clean(String run) throws IOException {
    cleaner.collect(run, false);
    return null;
  }
}

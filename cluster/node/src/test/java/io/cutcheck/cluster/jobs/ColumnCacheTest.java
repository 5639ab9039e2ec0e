package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.LoneStore;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.store.ScratchFolder;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnCacheTest {
  private static final long AMPLE = 1 << 20;

  @TempDir private Path folder;
  private LoneStore node;
  private ScratchFolder scratch;
  private Trace trace;

  @BeforeEach
  void start() throws Exception {
    node = LoneStore.start(folder.resolve("node"));
    scratch = new ScratchFolder(folder.resolve("scratch"), 0);
    trace = Traces.read(RunSource.ofLogs("run", Map.of("a.jsonl", "{}\n{}")));
  }

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @Test
  void aDamagedFileIsAMissAndIsRemoved() throws Exception {
    var cache = new ColumnCache(scratch, AMPLE, node.catalog());
    RunEntry run = record("run", "logs");
    cache.addNew(run, trace);
    assertThat(cache.load(run).orElseThrow().events().count()).isEqualTo(2);
    Files.write(files().getFirst(), new byte[(int) cache.bytes()]);
    assertThat(cache.load(run)).isEmpty();
    assertThat(files()).isEmpty();
    assertThat(cache.bytes()).isZero();
  }

  @Test
  void aNewRunDisplacesTheOldestAndAStoredOneDisplacesNone() throws Exception {
    var measured = new ColumnCache(new ScratchFolder(folder.resolve("other"), 0), AMPLE, null);
    List<RunEntry> runs =
        List.of(record("a", "1"), record("b", "2"), record("c", "3"), record("d", "4"));
    measured.addNew(runs.getFirst(), trace);
    var cache = new ColumnCache(scratch, 2 * measured.bytes(), node.catalog());
    runs.subList(0, 3).forEach(run -> cache.addNew(run, trace));
    cache.addStored(runs.get(3), trace);
    assertThat(runs.stream().map(run -> cache.load(run).isPresent()))
        .containsExactly(false, true, true, false);
    assertThat(files()).hasSize(2);
  }

  @Test
  void aDeletedRunIsDroppedAndItsNameDoesNotLeadToItsColumns() throws Exception {
    var cache = new ColumnCache(scratch, AMPLE, node.catalog());
    cache.addNew(record("gone", "logs"), trace);
    cache.addNew(record("reused", "logs"), trace);
    cache.addNew(record("kept", "logs"), trace);
    node.store().delete("gone");
    node.store().delete("reused");
    assertThat(cache.load(record("reused", "other logs"))).isEmpty();
    cache.dropDeleted();
    assertThat(files()).hasSize(1);
  }

  @Test
  void nothingIsWrittenWhenItIsOffOrTheDiskIsShort() throws Exception {
    RunEntry run = record("run", "logs");
    new ColumnCache(scratch, 0, node.catalog()).addNew(run, trace);
    var crowded = new ScratchFolder(scratch.folder(), scratch.freeBytes() / 2);
    new ColumnCache(crowded, AMPLE, node.catalog()).addNew(run, trace);
    assertThat(files()).isEmpty();
  }

  private RunEntry record(String run, String logs) throws Exception {
    node.record(node.catalog().runs().read(run), node.keep(run, logs));
    return node.catalog().runs().read(run);
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(scratch.folder())) {
      return files.toList();
    }
  }
}

package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.disk.LocalReplicas;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose a disk's files are, and what counts as a copy on it. */
class OneDiskTest {
  private static final String OURS = "00000000000000aa";

  @TempDir private Path data;
  private ScratchFolder scratch;
  private HashedFile logs;
  private FileName file;

  @BeforeEach
  void spool() throws IOException {
    scratch = new ScratchFolder(data.resolve("tmp"), 0);
    logs = scratch.write(out -> out.write(1));
    file = FileName.create("run", logs.blob(), 1, new Random(1));
  }

  /** A cluster that began before 3.0 has a UUID for its id. */
  @ParameterizedTest
  @CsvSource({
    "0123456789abcdef,false",
    "4650a98e-8720-4a51-9d3c-0123456789ab,false",
    "0123456789abcdef,true"
  })
  void anotherClustersDiskIsRefused(String theirs, boolean setAside) throws IOException {
    LocalReplicas disk = open();
    disk.mark().require(theirs);
    disk.keep(file, logs, 1);
    if (setAside) {
      assertThat(disk.putAside(file, 2, 0)).isTrue();
    }

    assertThatThrownBy(() -> open().mark().require("")).isInstanceOf(ForeignCatalog.class);
    assertThatThrownBy(() -> open().mark().require(OURS)).isInstanceOf(ForeignCatalog.class);
    open().mark().require(theirs);
  }

  @Test
  void nothingIsRemovedOnceAnotherClustersFolderIsCopiedUnderARunningNode() throws IOException {
    LocalReplicas disk = open();
    disk.mark().require(OURS);
    disk.keep(file, logs, 1);
    Files.createFile(data.resolve("store/cluster-0123456789abcdef"));

    assertThatThrownBy(() -> disk.putAside(file, 2, 0)).isInstanceOf(ForeignCatalog.class);
    assertThatThrownBy(() -> disk.remove(file, 2)).isInstanceOf(ForeignCatalog.class);
    assertThat(disk.sound(file)).isPresent();
  }

  @Test
  void aFileThatHasChangedSinceItWasHashedIsNotKept() throws IOException {
    LocalReplicas disk = open();
    Files.write(data.resolve("tmp/spool-1"), new byte[] {3});

    assertThatThrownBy(() -> disk.keep(file, logs, 1)).isInstanceOf(Unavailable.class);
    assertThat(disk.unchecked(file)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatHasChangedSinceItWasKeptIsNotRead(boolean restarts) throws IOException {
    LocalReplicas first = open();
    first.keep(file, logs, 1);
    logs.close();
    LocalReplicas disk = restarts ? open() : first;
    Path copy = disk.toRead(file).orElseThrow().unchecked();
    assertThat(copy).hasBinaryContent(new byte[] {1});

    Files.write(copy, new byte[] {3});
    assertThat(disk.toRead(file)).isEmpty();
    assertThat(disk.damaged()).isOne();

    Files.delete(copy);
    assertThat(disk.toRead(file)).isEmpty();
  }

  private LocalReplicas open() throws IOException {
    var disk = new LocalReplicas(data.resolve("store"), scratch.activity(), Clock.SYSTEM);
    disk.stamps().startedBefore(0);
    return disk;
  }
}

package io.cutcheck.cluster.store;

import static io.cutcheck.cluster.store.SimulatedStores.FORTNIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.simulation.SimulatedNode;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import io.cutcheck.cluster.store.disk.LocalReplicas;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Slices of shared files, the files of older versions, and disks that belong elsewhere. */
@Isolated
class StoredFormsTest {
  private static final StoreSettings FLAGS =
      new StoreSettings(3, FORTNIGHT, Duration.ofSeconds(10), 0);

  @ParameterizedTest
  @EnumSource
  void runsShareAFileWhichLastsAsLongAsOneOfThem(Medium medium) {
    SimulatedStores.play(
        3,
        medium,
        5,
        FORTNIGHT,
        (cluster, stores) -> {
          var first = new RunClient(cluster, stores, "first");
          var second = new RunClient(cluster, stores, "second");
          byte[] both = Arrays.copyOf(first.logs(), 2 * RunClient.BYTES);
          System.arraycopy(second.logs(), 0, both, RunClient.BYTES, RunClient.BYTES);
          SimulatedNode node = cluster.node("n0");
          RunStore store = stores.of(node);
          HashedFile pack = store.scratch().spool(new ByteArrayInputStream(both), both.length);
          StoredFile file = node.call(() -> store.storeTrace("first", pack));
          var call = Call.at(stores.catalog().position());
          var ofFirst = new FileSlice(file.name(), 0, Sha256.of(first.logs()));
          var ofSecond = new FileSlice(file.name(), RunClient.BYTES, Sha256.of(second.logs()));
          stores
              .catalog()
              .execute(
                  new Upload(
                      file, List.of(first.item(call, 0, ofFirst), second.item(call, 0, ofSecond))));
          second.publish();
          first.assertReadable();
          second.assertReadable();
          var wrong = new FileSlice(file.name(), 1, ofSecond.blob());
          assertThatThrownBy(() -> node.call(() -> store.bytes(wrong)))
              .isInstanceOf(Unavailable.class);

          first.delete();
          stores.sleep(60);
          assertThat(second.tryUpload(node)).isTrue();
          second.assertReadable();
          second.delete();
          stores.sleep(20);
          assertThat(stores.objects()).isEmpty();
          stores.assertTidy(3);
        });
  }

  @ParameterizedTest
  @EnumSource
  void whatOlderVersionsStoredIsReadRepairedAndDeletedButNeverExpiresUnnamed(Medium medium) {
    SimulatedStores.play(
        2,
        medium,
        3,
        Duration.ofMinutes(20),
        (cluster, stores) -> {
          var run = new RunClient(cluster, stores, "old");
          Blob blob = Sha256.of(run.logs());
          String name = ofOlderVersion("old", blob).toString();
          String unnamed = ofOlderVersion("unnamed", blob).toString();
          for (String file : List.of(name, unnamed)) {
            if (medium == Medium.BUCKET) {
              stores.bucket().put(file + "-0000018f00000001-8000000000000001", run.logs());
              stores.bucket().put(file + "-0000018f00000002-8000000000000002", new byte[1]);
            } else {
              Path path = stores.folderOf("n0").resolve(file);
              Files.write(
                  Files.createDirectories(path.getParent()).resolve(blob.hash()), run.logs());
            }
          }
          List<String> replicas = medium == Medium.BUCKET ? List.of() : List.of("n0", "n1");
          var file = new StoredFile(name, blob, replicas, stores.catalog().position());
          var item = run.item(Call.at(file.stamp()), 0, file.whole());
          stores.catalog().execute(new Upload(file, List.of(item)));
          stores.sleep(30);
          run.assertReadable();
          assertThat(run.logsFile().replicas()).hasSize(medium == Medium.BUCKET ? 0 : 3);
          assertThat(run.tryUpload(cluster.node("n1"))).isTrue();

          run.delete();
          cluster.clock().sleep(Duration.ofHours(1));
          stores.assertTidy(3);
          List<String> left =
              medium == Medium.BUCKET ? stores.objects() : stores.namesUnder("n0", "set-aside");
          assertThat(left).isNotEmpty().allMatch(path -> path.contains("/unnamed/"));
        });
  }

  @Test
  void anotherClustersDiskIsRefusedAndNothingOnItIsTouched() {
    SimulatedStores.play(
        2,
        Medium.DISKS,
        3,
        Duration.ofMinutes(20),
        (cluster, stores) -> {
          stores.upload("run");
          stores.sleep(1);
          Path data = stores.copyDisk("n0");
          markAsAnothers(data);
          stores.replaceDisk("stray", data);
          stores.start("stray");
          SimulatedNode stray = cluster.node("stray");
          for (int i = 0; i < 5; i++) {
            stores.upload("run" + i);
          }
          cluster.clock().sleep(Duration.ofHours(1));
          assertThatThrownBy(() -> stray.call(() -> bind(stores.of(stray))))
              .isInstanceOf(ForeignCatalog.class);
          assertThat(stores.namesUnder("stray", "runs"))
              .singleElement()
              .asString()
              .contains("/run/");
        });
  }

  @Test
  void anEmptyOneIsTakenOverBeforeItsFirstCopySoThatACrashLeavesItOurs() {
    SimulatedStores.play(
        3,
        Medium.DISKS,
        2,
        FORTNIGHT,
        (cluster, stores) -> {
          Path data = stores.copyDisk("n0");
          markAsAnothers(data);
          Files.writeString(data.resolve("store/cluster-monday.backup"), "the only copy");
          stores.replaceDisk("new", data);
          stores.open("new", "", "new", FLAGS);
          stores.sleep(2);
          assertThat(new RunClient(cluster, stores, "run").tryUpload(cluster.node("n0"))).isTrue();
          stores.sleep(2);
          assertThat(stores.namesUnder("new", "runs")).hasSize(1);

          stores.start("new");
          stores.awaitReady();
          stores.assertTidy(3);
          assertThat(data.resolve("store/cluster-monday.backup")).exists();
        });
  }

  @Test
  void aNodeWithAnotherStoreIsRefused() {
    SimulatedStores.play(
        1,
        Medium.DISKS,
        1,
        FORTNIGHT,
        (cluster, stores) -> {
          SimulatedNode node = cluster.start("other", "");
          RunStore store =
              RunStore.open(
                  stores.copyDisk("n0"),
                  FLAGS,
                  Optional.of(stores.bucket()),
                  node.catalog(),
                  node.peers(),
                  node.tasks());
          assertThatThrownBy(() -> node.call(() -> bind(store)))
              .hasRootCauseInstanceOf(WrongStore.class);
        });
  }

  @Test
  void onADiskThatIgnoresCaseTwoRunsNeverShareAFolder() throws IOException {
    try (var disk = Jimfs.newFileSystem(Configuration.osX())) {
      var scratch = new ScratchFolder(disk.getPath("/tmp"), 0);
      var replicas = new LocalReplicas(disk.getPath("/store"), scratch.activity(), Clock.SYSTEM);
      HashedFile logs = scratch.spool(new ByteArrayInputStream(new byte[1]), 1);
      replicas.keep(ofOlderVersion("R1", logs.blob()), logs, 0);
      assertThatThrownBy(() -> replicas.keep(ofOlderVersion("r1", logs.blob()), logs, 0))
          .hasMessageContaining("ignores case");
      assertThat(replicas.folders().runs()).isOne();
    }
  }

  private static Void bind(RunStore store) throws IOException {
    store.bind();
    return null;
  }

  private static void markAsAnothers(Path data) throws IOException {
    for (Path file : DurableFiles.list(data.resolve("store"))) {
      if (file.getFileName().toString().startsWith("cluster-")) {
        Files.move(file, file.resolveSibling("cluster-0123456789abcdef"));
      }
    }
  }

  /** The name of a file that a version before 3.0 has stored. */
  private static FileName ofOlderVersion(String run, Blob file) {
    return new FileName(run, file.hash());
  }
}

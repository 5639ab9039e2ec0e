package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.cutcheck.cluster.common.Clock;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LocalReplicasTest {
  @Test
  void somebodysFileIsNotTakenForACatalogsMark() throws IOException {
    try (var disk = Jimfs.newFileSystem(Configuration.unix())) {
      var scratch = new ScratchFolder(disk.getPath("/tmp"), 0);
      var replicas = new LocalReplicas(disk.getPath("/store"), scratch.activity(), Clock.SYSTEM);
      String id = UUID.randomUUID().toString();
      Files.writeString(disk.getPath("/store/catalog-" + id), "damaged");
      Files.writeString(disk.getPath("/store/catalog-monday.backup"), "the only copy");
      Files.createDirectory(disk.getPath("/store/catalog-pictures"));

      assertThat(replicas.catalogIds()).containsExactly(id);
    }
  }

  @Test
  void onADiskThatIgnoresCaseTwoRunsNeverShareAFolder() throws IOException {
    try (var disk = Jimfs.newFileSystem(Configuration.osX())) {
      var scratch = new ScratchFolder(disk.getPath("/tmp"), 0);
      var replicas = new LocalReplicas(disk.getPath("/store"), scratch.activity(), Clock.SYSTEM);
      HashedFile logs = scratch.spool(new ByteArrayInputStream(new byte[1]), 1);
      replicas.keep("R1", logs);

      assertThatThrownBy(() -> replicas.keep("r1", logs)).hasMessageContaining("ignores case");
      assertThatThrownBy(() -> replicas.confirm("r1", logs.blob(), true))
          .hasMessageContaining("ignores case");
      assertThat(replicas.runs()).containsExactly("R1");
    }
  }
}

package io.cutcheck.cli;

import io.cutcheck.testkit.Machine;
import io.cutcheck.trace.files.TarCompression;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a container with a read-only root, the data folder is all that a node can write to. */
class TemporaryFolderTest {
  @TempDir private Path folder;

  @Test
  void aNodeNeedsNoTemporaryFolder() throws Exception {
    try (var cluster = TestCluster.up(folder.resolve("cluster"), 1)) {
      Machine node = cluster.node(0);
      node.kill();
      Path notAFolder = Files.createFile(folder.resolve("file"));
      node.start(Map.of("_JAVA_OPTIONS", "-Djava.io.tmpdir=" + notAFolder));
      cluster.awaitReady(0);

      var compressed = new ByteArrayOutputStream();
      TarCompression.compress(Sample.of(folder, "run", 1).tar(), compressed, () -> {});
      cluster.api(0).put("/v1/runs/run", compressed.toByteArray()).is(201);
    }
  }
}

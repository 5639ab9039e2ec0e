package io.cutcheck.cluster.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.keeper.rocks.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibrariesTest {
  @TempDir private Path folder;

  @Test
  void zstdHasFoundItsFunctionsBeforeRocksDbOffersOthers() throws Exception {
    Path log = folder.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-Xlog:class+init",
                "-cp",
                System.getProperty("java.class.path"),
                NativeLibrariesTest.class.getName(),
                folder.resolve("rows").toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();

    assertThat(process.waitFor()).isZero();
    assertThat(Files.readAllLines(log))
        .filteredOn(line -> line.contains("Initializing '"))
        .map(line -> line.split("'")[1])
        .containsSubsequence(
            "com/github/luben/zstd/ZstdBinding", "org/rocksdb/NativeLibraryLoader");
  }

  static void main(String[] arguments) throws IOException {
    new RocksStore(Path.of(arguments[0]), Thread::new).create().close();
  }
}

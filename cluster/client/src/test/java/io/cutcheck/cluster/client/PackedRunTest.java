package io.cutcheck.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedRunTest {
  @TempDir private Path folder;

  @Test
  void aFolderOfPlainLogsIsSentCompressedAndItsTarRemovedAfterwards() throws Exception {
    Path log =
        Files.writeString(folder.resolve("a.jsonl"), "{\"label\":\"tick\"}\n".repeat(300_000));
    Path sent;
    try (PackedRun packed = PackedRun.of(folder)) {
      sent = packed.file();
      assertThat(Files.size(sent)).isLessThan(Files.size(log) / 10);
      assertThat(digest(sent)).isEqualTo(digest(folder));
    }
    assertThat(sent).doesNotExist();
  }

  @Test
  void aPipeOrADeviceIsNotSentAsAnEmptyTar() {
    assertThatIOException()
        .isThrownBy(() -> PackedRun.of(Path.of("/dev/null")))
        .withMessageContaining("pipe");
  }

  @Test
  void theUsersOwnTarIsNeverRemoved(@TempDir Path tars) throws Exception {
    for (int events : new int[] {1, 2_000_000}) {
      Files.writeString(folder.resolve("a.jsonl"), "{}\n".repeat(events));
      Path tar = tars.resolve("run.tar");
      try (var out = Files.newOutputStream(tar)) {
        Traces.writeTar(RunSource.of(folder), out);
      }
      try (PackedRun packed = PackedRun.of(tar)) {
        assertThat(packed.temporary()).as("compressed").isEqualTo(events > 1);
      }
      assertThat(digest(tar)).isEqualTo(digest(folder));
    }
  }

  private static String digest(Path run) throws Exception {
    return Traces.digest(RunSource.of(run), Limits.DEFAULT);
  }
}

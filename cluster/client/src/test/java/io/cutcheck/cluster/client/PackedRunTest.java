package io.cutcheck.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.convert.Conversions;
import io.cutcheck.trace.EventDigest;
import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedRunTest {
  @TempDir private Path folder;

  @Test
  void aFolderOfPlainLogsIsSentCompressedAndItsTarRemovedAfterwards() throws Exception {
    Path log =
        Files.writeString(folder.resolve("a.jsonl"), "{\"label\":\"tick\"}\n".repeat(300_000));
    Path sent;
    try (PackedRun packed = PackedRun.of(folder, IgnoredFiles.NONE)) {
      sent = packed.file();
      assertThat(Files.size(sent)).isLessThan(Files.size(log) / 10);
      assertThat(
              Conversions.haveSameEvents(RunSource.of(sent), RunSource.of(folder), Limits.DEFAULT))
          .isTrue();
      assertThat(EventDigest.of(Traces.read(RunSource.of(sent))))
          .isEqualTo(EventDigest.of(Traces.read(RunSource.of(folder))));
    }
    assertThat(sent).doesNotExist();
  }

  @Test
  void aTarThatTheDiskHasChangedIsNotSentWhole() throws Exception {
    Files.writeString(folder.resolve("a.jsonl"), "{}\n");
    try (PackedRun packed = PackedRun.of(folder, IgnoredFiles.NONE)) {
      byte[] tar = Files.readAllBytes(packed.file());
      assertThat(sent(packed).join()).isEqualTo(tar.length);

      tar[512] ^= 1;
      Files.write(packed.file(), tar);

      assertThatThrownBy(() -> sent(packed).join()).hasMessageContaining("damaged");
    }
  }

  private static CompletableFuture<Integer> sent(PackedRun run) throws IOException {
    var bytes = new CompletableFuture<Integer>();
    run.body()
        .subscribe(
            new Flow.Subscriber<ByteBuffer>() {
              private int count;

              @Override
              public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(Long.MAX_VALUE);
              }

              @Override
              public void onNext(ByteBuffer item) {
                count += item.remaining();
              }

              @Override
              public void onError(Throwable failure) {
                bytes.completeExceptionally(failure);
              }

              @Override
              public void onComplete() {
                bytes.complete(count);
              }
            });
    return bytes;
  }

  @Test
  void aPipeOrADeviceIsNotSentAsAnEmptyTar() {
    assertThatIOException()
        .isThrownBy(() -> PackedRun.of(Path.of("/dev/null"), IgnoredFiles.NONE))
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
      try (PackedRun packed = PackedRun.of(tar, IgnoredFiles.NONE)) {
        assertThat(packed.temporary()).as("compressed").isEqualTo(events > 1);
      }
      assertThat(digest(tar)).isEqualTo(digest(folder));
    }
  }

  private static String digest(Path run) throws Exception {
    return Traces.digest(RunSource.of(run), Limits.DEFAULT);
  }
}

package io.cutcheck.trace.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TarCompressionTest {
  @TempDir private Path folder;
  private Path tar;
  private Path compressed;

  @BeforeEach
  void compressARun() throws Exception {
    var logs = new TreeMap<>(Map.of("empty.jsonl", ""));
    for (int process = 0; process < 3; process++) {
      int events = 1 + 100_000 * process;
      logs.put(
          "n" + process + ".jsonl",
          IntStream.range(0, events)
              .mapToObj(x -> "{\"set\":{\"x\":" + x + "}}\n")
              .collect(Collectors.joining()));
    }
    tar = folder.resolve("run.tar");
    try (OutputStream out = Files.newOutputStream(tar)) {
      Traces.writeTar(RunSource.ofLogs("run", logs), out);
    }
    compressed = folder.resolve("run.tar.zst");
    try (OutputStream out = Files.newOutputStream(compressed)) {
      TarCompression.compress(tar, out, () -> {});
    }
  }

  @Test
  void theTarComesBackByteForByteAlsoThroughAnOrdinaryDecompressor() throws Exception {
    assertThat(TarCompression.isWorthwhile(tar)).isTrue();
    assertThat(TarCompression.isWorthwhile(compressed)).isFalse();
    assertThat(Files.size(compressed)).isLessThan(Files.size(tar) / 5);
    var back = new ByteArrayOutputStream();
    assertThat(TarCompression.decompress(compressed, (_, in) -> in.transferTo(back))).isTrue();
    assertThat(back.toByteArray()).isEqualTo(Files.readAllBytes(tar));
    try (var in = new ZstdInputStream(Files.newInputStream(compressed))) {
      assertThat(in.readAllBytes()).isEqualTo(Files.readAllBytes(tar));
    }
    assertThat(TarCompression.decompress(tar, (_, _) -> {})).isFalse();
  }

  @Test
  void itIsReadAsTheSameRun() throws Exception {
    assertThat(Traces.read(RunSource.of(compressed), Limits.DEFAULT, 3).events().count())
        .isEqualTo(300_003);
    assertThat(digest(compressed)).isEqualTo(digest(tar));
  }

  @Test
  void damageAnywhereIsRejectedOrHarmless() throws Exception {
    byte[] sound = Files.readAllBytes(compressed);
    String digest = digest(tar);
    var random = new Random(1);
    int rejected = 0;
    for (int trial = 0; trial < 300; trial++) {
      byte[] bytes =
          trial % 10 == 0
              ? Arrays.copyOf(sound, 1 + random.nextInt(sound.length - 1))
              : sound.clone();
      int at =
          trial % 2 == 0 ? random.nextInt(bytes.length) : bytes.length - 1 - random.nextInt(300);
      bytes[at] ^= (byte) (1 << random.nextInt(8));
      try {
        assertThat(digest(Files.write(folder.resolve("damaged"), bytes))).isEqualTo(digest);
      } catch (RejectedRun e) {
        rejected++;
      }
    }
    assertThat(rejected).isGreaterThan(250);
  }

  private static String digest(Path file) throws Exception {
    return Traces.digest(RunSource.of(file), Limits.DEFAULT);
  }
}

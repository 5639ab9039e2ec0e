package io.cutcheck.trace;

import static io.cutcheck.trace.TestRuns.join;
import static io.cutcheck.trace.TestRuns.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest {
  private static final byte[] HEAD = json("{'seq':1}\n{'seq':2,'set':{'x'");
  private static final byte[] TAIL = json(":7}}\n{'seq':3}\n");

  private static byte[] compress(String ending, byte[] plain) throws IOException {
    try (var zstd = new ZstdCompressCtx()) {
      return ending.equals(".gz") ? TestRuns.gzip(plain) : zstd.setChecksum(true).compress(plain);
    }
  }

  private static RunSource run(String ending, byte[] log) {
    return RunSource.ofFiles("run", Map.of("a.jsonl" + ending, log));
  }

  private static void assertSame(RunSource run, RunSource plain) throws Exception {
    assertThat(TraceFacts.of(Traces.read(run))).isEqualTo(TraceFacts.of(Traces.read(plain)));
    assertThat(Traces.digest(run, Limits.DEFAULT)).isEqualTo(Traces.digest(plain, Limits.DEFAULT));
  }

  private static void assertMalformed(RunSource run) {
    assertThat(TestRuns.rejection(run)).singleElement().asString().startsWith("malformed");
  }

  @ParameterizedTest
  @ValueSource(strings = {".zst", ".gz"})
  void framesAreJoined(String ending) throws Exception {
    byte[] empty = compress(ending, new byte[0]);
    byte[] skippable = HexFormat.of().parseHex(ending.equals(".zst") ? "502a4d1801000000ff" : "");
    byte[] log =
        join(skippable, empty, compress(ending, HEAD), empty, compress(ending, TAIL), skippable);
    assertSame(run(ending, log), run("", join(HEAD, TAIL)));
    assertSame(run(ending, empty), run("", new byte[0]));
  }

  @ParameterizedTest
  @ValueSource(strings = {".zst", ".gz"})
  void aLongLogIsTheSame(String ending) throws Exception {
    var log = new StringBuilder();
    new Random(1).longs(60_000).forEach(value -> log.append("{'set':{'x':" + value + "}}\n"));
    byte[] plain = json(log.toString());
    assertSame(run(ending, compress(ending, plain)), run("", plain));
  }

  @ParameterizedTest
  @ValueSource(strings = {".zst", ".gz"})
  void aLogCutOffInsideAFrameIsMalformed(String ending) throws Exception {
    byte[] frame = compress(ending, json("{}\n{}\n"));
    byte[] log = join(frame, frame);
    for (int length = 0; length < log.length; length++) {
      if (length != frame.length) {
        assertMalformed(run(ending, Arrays.copyOf(log, length)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".zst", ".gz"})
  void trailingGarbageIsMalformed(String ending) throws Exception {
    for (String garbage : List.of("x", "\n", "\0\0\0\0\0\0\0\0", "{}\n".repeat(10))) {
      assertMalformed(run(ending, join(compress(ending, json("{}\n")), json(garbage))));
    }
    assertMalformed(run(ending, json("{}\n")));
  }

  @ParameterizedTest
  @ValueSource(strings = {".zst", ".gz"})
  void aFlippedBitIsHarmlessOrBlamedOnTheCompression(String ending) throws Exception {
    byte[] plain = join(HEAD, TAIL);
    byte[] log = compress(ending, plain);
    for (int bit = 0; bit < 8 * log.length; bit++) {
      byte[] damaged = log.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      try {
        assertSame(run(ending, damaged), run("", plain));
      } catch (RejectedRun rejected) {
        assertThat(rejected.getMessage())
            .containsAnyOf("compressed data is damaged", "zstd window");
      }
    }
  }
}

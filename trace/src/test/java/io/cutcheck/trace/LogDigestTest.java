package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogDigestTest {
  private static final String EVENT = "{\"set\":{\"x\":1}}\n";
  private static final String LONG_LOG = EVENT.repeat(30_000);

  @Test
  void isTheDigestThatCatalogsHold() throws Exception {
    RunSource run = RunSource.ofLogs("run", Map.of("a.jsonl", EVENT, "b.jsonl", ""));

    assertThat(digestOf(run))
        .isEqualTo("7dd34ebec0fc9302029decf1a226d90826df4d0bc9f5e1e798a0831a646bd409");
  }

  @Test
  void packingDoesNotChangeIt() throws Exception {
    var plain = new HashMap<String, String>();
    var packed = new HashMap<String, byte[]>();
    for (int i = 0; i < 6; i += 2) {
      String log = LONG_LOG + EVENT.repeat(i);
      plain.put("p" + i + ".jsonl", log);
      plain.put("p" + (i + 1) + ".jsonl", log + EVENT);
      packed.put("p" + i + ".jsonl.zst", Zstd.compress(log.getBytes(UTF_8)));
      packed.put("p" + (i + 1) + ".jsonl.gz", TestRuns.gzip((log + EVENT).getBytes(UTF_8)));
    }
    RunSource run = RunSource.ofLogs("run", plain);

    assertThat(digestOf(RunSource.ofFiles("other", packed))).isEqualTo(digestOf(run));
  }

  @Test
  void everyByteCountsEvenIfTheParserSkipsOrAddsIt() throws Exception {
    String sealed = LONG_LOG + "{\"end\":30000}";
    var digests = new ArrayList<String>();
    for (String log :
        List.of(LONG_LOG, LONG_LOG.strip(), sealed, sealed + "\n", sealed + "\n".repeat(300_000))) {
      digests.add(digestOf(RunSource.ofLogs("run", Map.of("a.jsonl", log))));
    }
    digests.add(digestOf(RunSource.ofLogs("run", Map.of("b.jsonl", LONG_LOG))));

    assertThat(digests).doesNotHaveDuplicates();
  }

  @Test
  void theManifestsSkewCounts() throws Exception {
    var digests = new ArrayList<String>();
    for (String skew : List.of("", ",\"skew\":1", ",\"skew\":2")) {
      String manifest = "{\"processes\":{\"a\":1}" + skew + "}";
      digests.add(
          digestOf(RunSource.ofLogs("run", Map.of("a.jsonl", EVENT, "manifest.json", manifest))));
    }

    assertThat(digests).doesNotHaveDuplicates();
  }

  private static String digestOf(RunSource run) throws Exception {
    return Traces.digest(run, Limits.DEFAULT);
  }
}

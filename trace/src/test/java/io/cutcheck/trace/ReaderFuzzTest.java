package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.cutcheck.trace.files.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Replays the inputs in {@code ReaderFuzzTestInputs}. To search for new ones: {@code JAZZER_FUZZ=1
 * mvn -pl trace test -Dtest=ReaderFuzzTest#logs}.
 */
class ReaderFuzzTest {
  /** The input is the logs of "a" and "b", with a "|" between them. */
  @FuzzTest(maxDuration = "5m")
  void logs(byte[] input) throws IOException {
    String[] texts = new String(input, ISO_8859_1).split("\\|", 2);
    var logs = new HashMap<String, byte[]>();
    for (int i = 0; i < texts.length; i++) {
      logs.put(i == 0 ? "a" : "b", texts[i].getBytes(ISO_8859_1));
    }
    ReferenceReader.assertAgrees(logs);
  }

  /** The input is the body of a block, or several with "|||" between them. */
  @FuzzTest(maxDuration = "5m")
  void blocks(byte[] input) throws IOException {
    var bodies =
        Stream.of(new String(input, ISO_8859_1).split("\\|\\|\\|"))
            .map(body -> body.getBytes(ISO_8859_1));
    byte[] log = ColumnLogTest.logOf(bodies.toArray(byte[][]::new));
    ColumnsAgainstJsonTest.agreesWithItsJson(Map.of("b.cut", log));
  }

  @FuzzTest(maxDuration = "5m")
  void files(byte[] input) throws IOException {
    for (String name :
        new String[] {
          "a.jsonl.zst", "a.jsonl.gz", "a.cut", "a.cut.zst", "a.cut.tape", Manifest.FILE
        }) {
      readOrReject(RunSource.ofFiles("run", Map.of(name, input, "b.jsonl", new byte[0])));
    }
  }

  /** Read as it is, and with its checksums repaired, which a fuzzer would seldom get past. */
  @FuzzTest(maxDuration = "5m")
  void tars(byte[] input) throws IOException {
    byte[] repaired = input.clone();
    for (int at = 0; at + 512 <= input.length; at += 512) {
      if (input[at + 257] == 'u') {
        Arrays.fill(repaired, at + 148, at + 156, (byte) ' ');
        int sum = new String(repaired, at, 512, ISO_8859_1).chars().sum();
        System.arraycopy("%06o".formatted(sum).getBytes(ISO_8859_1), 0, repaired, at + 148, 6);
      }
    }
    Path file = Files.createTempFile("fuzz", ".tar");
    try {
      readOrReject(RunSource.of(Files.write(file, input)));
      readOrReject(RunSource.of(Files.write(file, repaired)));
    } finally {
      Files.delete(file);
    }
  }

  private static void readOrReject(RunSource source) throws IOException {
    try {
      TraceFacts.of(Traces.read(source, TestRuns.upToLogBytes(1 << 16)));
    } catch (RejectedRun _) {
      // A rejection is a fine answer; any other exception is a finding.
    }
  }
}

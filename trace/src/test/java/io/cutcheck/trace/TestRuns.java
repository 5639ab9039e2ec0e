package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/** Short ways to write down runs. */
public final class TestRuns {
  private TestRuns() {}

  /** File names and texts in turn. A text's single quotes stand for double ones. */
  static RunSource of(String... namesAndTexts) {
    var files = new HashMap<String, byte[]>();
    for (int i = 0; i < namesAndTexts.length; i += 2) {
      files.put(namesAndTexts[i], json(namesAndTexts[i + 1]));
    }
    return RunSource.ofFiles("run", files);
  }

  public static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  static List<Problem> problems(RunSource source, Limits limits) {
    return assertThrows(RejectedRun.class, () -> Traces.read(source, limits)).problems();
  }

  /** Each problem as "code file:line". */
  static List<String> rejection(RunSource source) {
    return rejection(source, Limits.DEFAULT);
  }

  static List<String> rejection(RunSource source, Limits limits) {
    return problems(source, limits).stream()
        .map(p -> p.code() + " " + p.file() + ":" + p.line())
        .toList();
  }

  static byte[] gzip(byte[] plain) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(plain);
    }
    return bytes.toByteArray();
  }

  static byte[] join(byte[]... parts) {
    var bytes = new ByteArrayOutputStream();
    for (byte[] part : parts) {
      bytes.writeBytes(part);
    }
    return bytes.toByteArray();
  }

  static Limits upToLogBytes(long bytes) {
    Limits usual = Limits.DEFAULT;
    return new Limits(
        usual.lineBytes(), usual.processes(), usual.events(), bytes, usual.memoryBytes());
  }
}

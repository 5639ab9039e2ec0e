package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Outcome;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class FailureReporterTest {
  @Test
  void aFullHeapInsideALibraryIsNoBug() {
    var wrapped =
        new AssertionError(
            "Call to zstd_java_createDCtx failed", new OutOfMemoryError("Java heap space"));
    var said = new StringWriter();
    assertThat(FailureReporter.report(wrapped, new PrintWriter(said, true))).isEqualTo(4);
    assertThat(said.toString()).contains("out of memory", "-Xmx").doesNotContain("INTERNAL");
    assertThat(Outcome.Failed.of(wrapped).message()).startsWith("out of memory");
  }
}

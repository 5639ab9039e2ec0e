package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.discovery.TarOfRuns;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk that damages a tar of many runs costs a 503, however late it does so. */
class RunTarsTest {
  @Test
  void damageAfterTheTarWasOpenedIsNoticed(@TempDir Path folder) throws Exception {
    var scratch = new ScratchFolder(folder, 0);
    var sent = new ByteArrayOutputStream();
    TarOfRuns.write(
        List.of(RunSource.ofLogs("r", Map.of("a.jsonl", "{\"set\":{\"k\":12999}}\n"))), sent);
    ReceivedUpload body = scratch.upload(sent::writeTo);
    try (TarOfRuns runs = body.read(file -> TarOfRuns.open(file, Limits.DEFAULT));
        var tars = new RunTars()) {
      Files.writeString(
          body.read(file -> file), sent.toString(ISO_8859_1).replace("12999", "32999"), ISO_8859_1);

      assertThatThrownBy(() -> tars.cutOut(runs, body, scratch, Long.MAX_VALUE))
          .hasMessageContaining("damaged");
    }
  }
}

package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.SharedRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shared records are streamed, and their file is like any other record's all the same. */
class SharedRecordsFileTest {
  @Test
  void itHasTheSameBytesAndDamageIsNoticed(@TempDir Path folder) throws IOException {
    var suites = new TreeMap<>(Map.of("suite", "x\uD83D\uDE00\"".repeat(30_000)));
    var records = new SharedRecords(suites, new TreeMap<>(), null, null, null);
    Path file = folder.resolve("shared");
    DurableFiles.write(file, records);
    byte[] line = RecordCodec.encode(records);
    assertThat(file).hasBinaryContent(line);
    assertThat(DurableFiles.read(file, SharedRecords.class)).contains(records);

    for (int length : new int[] {0, 65, 66, line.length - 1, line.length + 1}) {
      Files.write(file, Arrays.copyOf(line, length));
      assertThat(DurableFiles.read(file, SharedRecords.class)).isEmpty();
    }
    line[100_000] ^= 1;
    Files.write(file, line);
    assertThat(DurableFiles.read(file, SharedRecords.class)).isEmpty();
  }
}

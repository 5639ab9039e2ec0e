package io.cutcheck.cluster.upload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node's disk changes an upload after it has arrived and been hashed. */
class DamagedUploadTest {
  private static final String EVENT = "{\"set\":{\"x\":1}}\n";

  private final Scheduler scheduler = new Scheduler(1, 1 << 30, Processor.SYSTEM, Clock.SYSTEM);
  private ScratchFolder scratch;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    scratch = new ScratchFolder(folder, 0);
  }

  @Test
  void logsThatGetCompressedAreNotStoredAndNothingOfThemIsLeft() throws Exception {
    ReceivedUpload sound = tarOf(EVENT.repeat(300_000));
    replace(sound, "\"x\":1", "\"x\":0");
    assertThatExceptionOfType(Unavailable.class)
        .isThrownBy(() -> new UploadCompressor(scratch, scheduler).storedForm(sound));
    sound.close();
    assertThat(scratch.folder()).isEmptyDirectory();
  }

  @Test
  void compressionDoesNotGiveChangedLogsAHashOfTheirOwn() throws Exception {
    var compressor = new UploadCompressor(scratch, scheduler);
    ReceivedUpload plain = tarOf(EVENT.repeat(300_000));
    assertThat(compressor.storedForm(plain).blob().bytes()).isLessThan(plain.bytes() / 10);

    replace(plain, "\"x\":1", "\"x\":3");

    assertThatExceptionOfType(Unavailable.class).isThrownBy(() -> compressor.storedForm(plain));
  }

  @Test
  void aFileIsHashedAsItIsWrittenAndNotAsTheDiskReturnsIt() throws IOException {
    HashedFile written =
        scratch.write(
            out -> {
              out.write(new byte[100]);
              try (var files = Files.list(scratch.folder())) {
                Files.write(files.findFirst().orElseThrow(), new byte[] {1});
              }
            });

    assertThatExceptionOfType(Unavailable.class).isThrownBy(() -> written.read(Files::size));
  }

  private ReceivedUpload tarOf(String log) throws IOException {
    return scratch.upload(
        out -> {
          var tar = new TarArchiveOutputStream(out);
          var entry = new TarArchiveEntry("a.jsonl");
          entry.setSize(log.length());
          tar.putArchiveEntry(entry);
          tar.write(log.getBytes(ISO_8859_1));
          tar.closeArchiveEntry();
          tar.finish();
        });
  }

  private static void replace(ReceivedUpload tar, String text, String damaged) throws IOException {
    Path path = tar.read(file -> file);
    String content = Files.readString(path, ISO_8859_1);
    Files.writeString(path, content.replaceFirst(text, damaged), ISO_8859_1);
  }
}

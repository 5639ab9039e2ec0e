package io.cutcheck.cluster.upload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.scheduling.Processor;
import io.cutcheck.cluster.scheduling.Scheduler;
import io.cutcheck.cluster.scheduling.StageTimes;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.store.ScratchFolder;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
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
  void theClientIsNotBlamedForIt() throws Exception {
    HashedFile sound = tarOf(EVENT);
    replace(sound, "\"x\":1", "\"x\"!1");

    assertThatExceptionOfType(Unavailable.class).isThrownBy(() -> create(sound));
    assertThatExceptionOfType(RejectedRun.class).isThrownBy(() -> create(tarOf("{\"x\"!1}\n")));
  }

  @Test
  void logsThatStayValidAreNotJudged() throws Exception {
    HashedFile sound = tarOf(EVENT);
    replace(sound, "\"x\":1", "\"x\":0");

    assertThatExceptionOfType(Unavailable.class).isThrownBy(() -> create(sound));
  }

  @Test
  void neitherAreThoseThatGetCompressedAndNothingOfThemIsLeft() throws Exception {
    HashedFile sound = tarOf(EVENT.repeat(300_000));
    replace(sound, "\"x\":1", "\"x\":0");

    assertThatExceptionOfType(Unavailable.class).isThrownBy(() -> create(sound));
    sound.close();
    assertThat(scratch.folder()).isEmptyDirectory();
  }

  @Test
  void compressionDoesNotGiveChangedLogsAHashOfTheirOwn() throws Exception {
    var compressor = new UploadCompressor(scratch, scheduler);
    HashedFile plain = tarOf(EVENT.repeat(300_000));
    assertThat(compressor.storedForm(plain).blob().bytes()).isLessThan(plain.blob().bytes() / 10);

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

  /** No upload gets as far as the parts that are left out. */
  private void create(HashedFile tar) throws Exception {
    var stages = new StageTimes(new SimpleMeterRegistry(), Clock.SYSTEM);
    var validator = new UploadValidator(scheduler, null, Limits.DEFAULT, stages);
    new UploadPipeline(validator, new UploadCompressor(scratch, scheduler), null, null, stages)
        .take(
            new UploadRequest(Call.at(0), "run", null, null, Map.of(), 1, null),
            tar,
            null,
            1000,
            () -> {});
  }

  private HashedFile tarOf(String log) throws IOException {
    return scratch.write(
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

  private static void replace(HashedFile tar, String text, String damaged) throws IOException {
    Path path = tar.read(file -> file);
    String content = Files.readString(path, ISO_8859_1);
    Files.writeString(path, content.replaceFirst(text, damaged), ISO_8859_1);
  }
}

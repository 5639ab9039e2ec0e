package io.cutcheck.trace;

import static io.cutcheck.trace.TestRuns.gzip;
import static io.cutcheck.trace.TestRuns.join;
import static io.cutcheck.trace.TestRuns.json;
import static io.cutcheck.trace.TestRuns.rejection;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.cutcheck.trace.compression.SeekableZstd;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What yields no text still takes time to read, so it counts against the limit on bytes. */
class PaddedRunTest {
  private static final int BLOCK = 512;
  private static final byte[] EVENT = json("{'set':{'x':1}}\n");

  @TempDir Path scratch;

  @Test
  void aSmallTarCannotStandForMuchCompressedDataThroughLinks() throws Exception {
    byte[] padding = times(12_800, gzip(new byte[0]));
    byte[] event = gzip(EVENT);
    var frames = new ArrayList<byte[]>();
    frames.add(header("p.jsonl.gz", 40L * padding.length + event.length));
    frames.addAll(Collections.nCopies(40, padding));
    frames.add(Arrays.copyOf(event, BLOCK));
    for (int i = 0; i < 15; i++) {
      var link = new TarArchiveEntry(i + ".jsonl.gz", TarConstants.LF_LINK);
      link.setLinkName("p.jsonl.gz");
      frames.add(header(link));
    }

    assertThat(rejection(seekable(frames))).containsExactly("too_large null:0");
  }

  @Test
  void norForManyHeadersOfIgnoredFiles() throws Exception {
    var frames = new ArrayList<>(Collections.nCopies(600, times(500, header("ignored", 0))));
    frames.addAll(List.of(header("p.jsonl", EVENT.length), Arrays.copyOf(EVENT, BLOCK)));

    assertThat(rejection(seekable(frames))).containsExactly("too_large null:0");
  }

  @Test
  void aLogMayHaveEmptyMembersOrFramesButNotWithoutEnd() throws Exception {
    byte[] few = join(times(10_000, gzip(new byte[0])), gzip(EVENT));
    byte[] members = join(times(1_200_000, gzip(new byte[0])), gzip(EVENT));
    byte[] frames = join(times(3_000_000, Zstd.compress(new byte[0])), Zstd.compress(EVENT));

    assertThat(Traces.read(log("p.jsonl.gz", few), Limits.DEFAULT).events().count()).isOne();
    assertThat(rejection(log("p.jsonl.gz", members)))
        .singleElement()
        .asString()
        .startsWith("too_large");
    assertThat(rejection(log("p.jsonl.zst", frames)))
        .singleElement()
        .asString()
        .startsWith("too_large");
  }

  private static RunSource log(String name, byte[] bytes) {
    return RunSource.ofFiles("run", Map.of(name, bytes));
  }

  private static byte[] times(int count, byte[] bytes) {
    return join(Collections.nCopies(count, bytes).toArray(byte[][]::new));
  }

  private static byte[] header(String name, long size) {
    var entry = new TarArchiveEntry(name);
    entry.setSize(size);
    return header(entry);
  }

  private static byte[] header(TarArchiveEntry entry) {
    var block = new byte[BLOCK];
    entry.writeEntryHeader(block);
    return block;
  }

  /** The tar of these parts and an end marker, with a frame for each. */
  private RunSource seekable(List<byte[]> parts) throws IOException {
    parts.add(new byte[2 * BLOCK]);
    int size = SeekableZstd.ENTRY_BYTES * parts.size() + SeekableZstd.FOOTER_BYTES;
    var table = ByteBuffer.allocate(2 * Integer.BYTES + size).order(LITTLE_ENDIAN);
    table.putInt(SeekableZstd.SKIPPABLE_MAGIC).putInt(size);
    var file = new ByteArrayOutputStream();
    var frames = new IdentityHashMap<byte[], byte[]>();
    for (byte[] part : parts) {
      byte[] frame = frames.computeIfAbsent(part, Zstd::compress);
      file.write(frame);
      table.putInt(frame.length).putInt(part.length);
    }
    file.write(
        table.putInt(parts.size()).put((byte) 0).putInt(SeekableZstd.SEEKABLE_MAGIC).array());
    return RunSource.of(Files.write(scratch.resolve("run.tar"), file.toByteArray()));
  }
}

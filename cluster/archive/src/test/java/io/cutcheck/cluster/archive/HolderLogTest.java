package io.cutcheck.cluster.archive;

import static io.cutcheck.cluster.archive.TestBlocks.CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.cutcheck.cluster.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One disk's blocks. */
class HolderLogTest {
  private final Random random = new Random(1);
  private final List<LogBlock> chain = TestBlocks.chain(6, 5);
  private Path folder = Jimfs.newFileSystem(Configuration.unix()).getPath("/log");

  @Test
  void blocksOutlastRestartsAndSegmentsOnARealDisk(@TempDir Path real) throws IOException {
    folder = real.resolve("archive/log");
    List<LogBlock> large = TestBlocks.chain(40, 300_000);
    for (List<LogBlock> part : List.of(large.subList(0, 30), large.subList(30, 40))) {
      HolderLog log = open();
      for (LogBlock block : part) {
        assertThat(log.append(List.of(block))).isEqualTo(block.id());
      }
    }

    var ancestry = new ChainWalker(open());
    var read = new ArrayList<LogBlock>();
    while (read.size() < large.size()) {
      read.addAll(ancestry.read(read.size() + 1, large.getLast().id(), false));
    }
    assertThat(read).isEqualTo(large);
    assertThat(ancestry.ranges())
        .containsExactly(new Holder.Range(BlockId.origin(CLUSTER), large.getLast().id()));
  }

  @Test
  void aTornTailCostsOnlyItsOwnBlockAtEveryLength() throws IOException {
    open().append(chain);
    Path file = DurableFiles.list(folder).getFirst();
    byte[] whole = Files.readAllBytes(file);
    for (int length = 0; length < whole.length; length++) {
      for (Path other : DurableFiles.list(folder)) {
        Files.delete(other);
      }
      Files.write(file, Arrays.copyOf(whole, length));
      HolderLog log = open();

      assertThat(all(log)).isEqualTo(chain.subList(0, recordAt(length)));
      log.append(chain);
      assertThat(all(open())).isEqualTo(chain);
    }
  }

  @Test
  void aFlippedByteCostsOnlyItsOwnBlockAtEveryOffset() throws IOException {
    open().append(chain);
    Path file = DurableFiles.list(folder).getFirst();
    byte[] whole = Files.readAllBytes(file);
    for (int offset = 0; offset < whole.length; offset++) {
      Files.write(file, whole);
      HolderLog running = open();
      byte[] damaged = whole.clone();
      damaged[offset] ^= (byte) (1 << offset % Byte.SIZE);
      Files.write(file, damaged);
      var expected = new ArrayList<>(chain);
      expected.remove(recordAt(offset));

      assertThatThrownBy(() -> all(running)).isInstanceOf(DamagedData.class);
      assertThat(all(running)).isEqualTo(expected);
      assertThat(all(open())).isEqualTo(expected);
    }
  }

  @Test
  void aRecordInsideAPayloadIsNotTakenForOneAfterDamage() throws IOException {
    open().append(chain);
    Path other = DurableFiles.list(folder).getFirst();
    byte[] records = Files.readAllBytes(other);
    Files.delete(other);
    open().append(List.of(TestBlocks.after(chain.getFirst(), records)));
    Path file = DurableFiles.list(folder).getFirst();
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 1));

    assertThat(all(open())).isEmpty();
  }

  @Test
  void aSecondBlockForASlotAndAnEarlierSlotAreRefused() throws IOException {
    HolderLog log = open();
    log.append(chain.subList(3, 5));
    BlockId newest = chain.get(4).id();

    assertThat(log.append(List.of(TestBlocks.after(chain.get(3), new byte[1])))).isEqualTo(newest);
    assertThat(log.append(List.of(chain.get(1)))).isEqualTo(newest);
    assertThat(log.append(List.of(chain.get(4)))).isEqualTo(newest);
    assertThat(all(open())).isEqualTo(chain.subList(3, 5));
  }

  @Test
  void anotherClustersBlocksAreKeptAndRefuseNothing() throws IOException {
    HolderLog log = open();
    log.append(chain);
    LogBlock other =
        LogBlock.first(BlockId.origin(9), Optional.empty(), TestBlocks.HOME, 1, new byte[0]);

    assertThat(log.append(List.of(other))).isEqualTo(other.id());
    log.trim(other.id().jumpTo(100));
    assertThat(all(open())).containsAll(chain);
  }

  @Test
  void hashesLeadPastABlockThatLostItsSlot() throws IOException {
    HolderLog log = open();
    LogBlock loser = TestBlocks.after(chain.get(1), new byte[1]);
    log.append(List.of(chain.get(0), chain.get(1), loser));
    log.append(List.of(chain.get(3)));
    var ancestry = new ChainWalker(log);
    assertThat(ancestry.reach(chain.get(3).id())).contains(chain.get(2).id());

    log.insert(List.of(chain.get(2)));

    assertThat(ancestry.reach(chain.get(3).id())).contains(BlockId.origin(CLUSTER));
    assertThat(ancestry.read(1, chain.get(3).id(), false)).isEqualTo(chain.subList(0, 2));
    assertThat(ancestry.read(3, chain.get(3).id(), false)).containsExactly(chain.get(2));
  }

  @Test
  void trimmingKeepsAllAfterTheBaseAndAlwaysTheNewest() throws IOException {
    for (int start = 0; start < chain.size(); start += 2) {
      open().append(chain.subList(start, start + 2));
    }
    HolderLog log = open();

    log.trim(chain.get(2).id());
    assertThat(all(open())).isEqualTo(chain.subList(2, 6));
    log.trim(chain.get(5).id().jumpTo(50));
    assertThat(all(open())).isEqualTo(chain.subList(4, 6));
    assertThat(log.append(List.of(chain.get(0)))).isEqualTo(chain.get(5).id());
  }

  @Test
  void aFullDiskRefusesAndHarmsNothing() throws IOException {
    var small = Configuration.unix().toBuilder().setBlockSize(512).setMaxSize(8192).build();
    folder = Jimfs.newFileSystem(small).getPath("/log");
    Path ballast = Files.write(folder.resolveSibling("ballast"), new byte[6144]);
    List<LogBlock> blocks = TestBlocks.chain(3, 1200);
    HolderLog log = open();
    log.append(blocks.subList(0, 2));

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> log.append(blocks)).isInstanceOf(IOException.class);
    }
    assertThat(DurableFiles.list(folder)).hasSize(1);
    assertThat(all(open())).isEqualTo(blocks.subList(0, 2));
    Files.delete(ballast);
    assertThat(log.append(blocks)).isEqualTo(blocks.getLast().id());
    assertThat(all(open())).isEqualTo(blocks);
  }

  private HolderLog open() throws IOException {
    return new HolderLog(folder, random);
  }

  /** The index of the block whose record has this byte. */
  private int recordAt(int offset) {
    int index = 0;
    for (int end = LogSegments.recordBytes(chain.getFirst()); end <= offset; ) {
      end += LogSegments.recordBytes(chain.get(++index));
    }
    return index;
  }

  private static List<LogBlock> all(HolderLog log) throws IOException {
    var blocks = new ArrayList<LogBlock>();
    for (BlockRange stretch : log.stretches()) {
      blocks.addAll(log.read(stretch, stretch.after().position() + 1, stretch.last().position()));
    }
    return blocks;
  }
}

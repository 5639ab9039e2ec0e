package io.cutcheck.cluster.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Sha256;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Blocks, snapshots and pointers read as they were written, or not at all. */
class EncodingsTest {
  private static final LogBlock FIRST = TestBlocks.chain(1, 0).getFirst();

  @Test
  void aBlockKeepsItsFieldsAndNoticesAnyDamage() throws Exception {
    Snapshot snapshot = snapshotAt(FIRST, 10);
    for (BlockHome home : List.of(TestBlocks.HOME, new BlockHome.Generation(3, -9, 2))) {
      LogBlock written = FIRST.next(Optional.of(snapshot), home, 5, TestBlocks.payload(42));
      LogBlock read = LogBlock.decode(written.encoded().clone());

      assertThat(read.id()).isEqualTo(written.id());
      assertThat(read.position()).isEqualTo(2);
      assertThat(read.previous()).isEqualTo(FIRST.id());
      assertThat(read.level()).isEqualTo(5);
      assertThat(read.home()).isEqualTo(home);
      assertThat(read.snapshots()).containsExactly(snapshot);
      assertThat(read.payload()).isEqualTo(TestBlocks.payload(42));
      for (byte[] damaged : everyDamage(written.encoded())) {
        assertThatThrownBy(() -> LogBlock.decode(damaged)).isInstanceOf(DamagedData.class);
      }
    }
  }

  @Test
  void aBlockNamesTheTwoNewestSnapshotsAndIgnoresALateOne() throws Exception {
    var blocks = new ArrayList<>(List.of(FIRST));
    var stored = new ArrayList<Snapshot>();
    for (int i = 0; i < 3; i++) {
      stored.add(snapshotAt(blocks.getLast(), 1));
      blocks.add(naming(blocks.getLast(), stored.getLast()));
    }

    assertThat(blocks.getLast().snapshots()).containsExactly(stored.get(2), stored.get(1));
    for (Snapshot late : stored) {
      assertThat(naming(blocks.getLast(), late).snapshots())
          .isEqualTo(blocks.getLast().snapshots());
    }
  }

  @Test
  void aSnapshotIsWantedOnceTheLogOutgrowsTheLast() throws Exception {
    LogBlock head = naming(FIRST, snapshotAt(FIRST, 10 << 19));
    for (int halfMebibytes = 0; halfMebibytes < 10; halfMebibytes++) {
      head = TestBlocks.after(head, new byte[1 << 19]);
      assertThat(head.wantsSnapshot()).isFalse();
    }
    head = TestBlocks.after(head, new byte[0]);

    assertThat(head.wantsSnapshot()).isTrue();
    assertThat(naming(head, snapshotAt(head, 1)).wantsSnapshot()).isFalse();
  }

  @Test
  void aSnapshotOfAnySizeReadsBackUnderItsName() throws Exception {
    for (int size : new int[] {0, 1, 65_479, 65_480, 65_481, 131_016, 1_000_000}) {
      var rows = new byte[size];
      new Random(size).nextBytes(rows);
      var file = new ByteArrayOutputStream();
      Snapshot written = SnapshotFile.write(file, FIRST.id(), 3, out -> out.write(rows));
      var seen = new ByteArrayOutputStream();

      Snapshot read =
          SnapshotFile.read(
              new ByteArrayInputStream(file.toByteArray()),
              (level, in) -> {
                assertThat(level).isEqualTo(3);
                in.transferTo(seen);
              });

      assertThat(read).isEqualTo(written);
      assertThat(read.file()).isEqualTo(Sha256.of(file.toByteArray()));
      assertThat(seen.toByteArray()).isEqualTo(rows);
    }
  }

  @Test
  void aDamagedSnapshotNeverSeemsWholeNorYieldsAWrongByte() throws Exception {
    byte[] rows = "some rows".getBytes(UTF_8);
    var file = new ByteArrayOutputStream();
    SnapshotFile.write(file, FIRST.id(), 1, out -> out.write(rows));

    for (byte[] damaged : everyDamage(file.toByteArray())) {
      assertThatThrownBy(
              () ->
                  SnapshotFile.read(
                      new ByteArrayInputStream(damaged),
                      (_, in) -> assertThat(in.readAllBytes()).isEqualTo(rows)))
          .isInstanceOf(DamagedData.class);
    }
  }

  @Test
  void aDamagedPointerIsNone() throws Exception {
    SnapshotPointer pointer = SnapshotPointer.of(naming(FIRST, snapshotAt(FIRST, 1)));

    assertThat(SnapshotPointer.decode(pointer.encode())).contains(pointer);
    for (byte[] damaged : everyDamage(pointer.encode())) {
      assertThat(SnapshotPointer.decode(damaged)).isEmpty();
    }
  }

  /** Cut at every length, with one more byte, and with each bit flipped. */
  static List<byte[]> everyDamage(byte[] sound) {
    var all = new ArrayList<>(List.of(Arrays.copyOf(sound, sound.length + 1)));
    for (int at = 0; at < sound.length; at++) {
      all.add(Arrays.copyOf(sound, at));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        all.add(sound.clone());
        all.getLast()[at] ^= (byte) (1 << bit);
      }
    }
    return all;
  }

  private static LogBlock naming(LogBlock previous, Snapshot snapshot) {
    return previous.next(Optional.of(snapshot), TestBlocks.HOME, 1, new byte[0]);
  }

  private static Snapshot snapshotAt(LogBlock block, int bytes) throws Exception {
    return SnapshotFile.write(
        OutputStream.nullOutputStream(), block.id(), 1, out -> out.write(new byte[bytes]));
  }
}

package io.cutcheck.cluster.store.scratch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HashedFileTest {
  private final byte[] sent = new byte[200_001];

  @Test
  void howeverItCameAChangeIsNoticedBeforeItIsUsedOrCounted(@TempDir Path folder)
      throws IOException {
    new Random(1).nextBytes(sent);
    var scratch = new ScratchFolder(folder, 0);
    ReceivedUpload upload = scratch.upload(new ByteArrayInputStream(sent), sent.length);
    for (HashedFile file :
        List.of(
            upload.hashed(),
            scratch.upload(out -> out.write(sent)).hashed(),
            scratch.spool(new ByteArrayInputStream(sent), sent.length),
            scratch.duplicate(scratch.write(out -> out.write(sent))))) {
      assertThat(file.blob()).isEqualTo(Sha256.of(sent));
      assertThat(file.content()).isEqualTo(sent);
      file.makeDurable();

      for (byte[] damaged : damagedCopies()) {
        Files.write(file.unchecked(), damaged);
        assertThatExceptionOfType(Unavailable.class).isThrownBy(file::makeDurable);
        assertThatExceptionOfType(Unavailable.class).isThrownBy(file::content);
        assertThatExceptionOfType(Unavailable.class).isThrownBy(() -> file.read(Files::size));
      }
    }
  }

  private List<byte[]> damagedCopies() {
    byte[] zeroedPage = sent.clone();
    Arrays.fill(zeroedPage, 4096, 8192, (byte) 0);
    byte[] swappedPages = sent.clone();
    System.arraycopy(sent, 0, swappedPages, 4096, 4096);
    System.arraycopy(sent, 4096, swappedPages, 0, 4096);
    return List.of(
        flipped(0),
        flipped(1 << 16),
        flipped(sent.length - 1),
        zeroedPage,
        swappedPages,
        Arrays.copyOf(sent, sent.length - 1),
        Arrays.copyOf(sent, sent.length + 1));
  }

  private byte[] flipped(int index) {
    byte[] bytes = sent.clone();
    bytes[index] ^= 1;
    return bytes;
  }
}

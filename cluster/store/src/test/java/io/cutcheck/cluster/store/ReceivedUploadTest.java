package io.cutcheck.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.TooLarge;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceivedUploadTest {
  private final byte[] sent = new byte[200_001];
  private ScratchFolder peer;
  private ReceivedUpload arrival;

  @BeforeEach
  void arrive(@TempDir Path folder) throws IOException {
    new Random(1).nextBytes(sent);
    peer = new ScratchFolder(folder.resolve("peer"), 0);
    arrival =
        new ScratchFolder(folder.resolve("first"), 0)
            .upload(new ByteArrayInputStream(sent), sent.length);
  }

  @Test
  void eitherNodeNamesItByTheHashOfWhatTheClientSent() throws IOException {
    assertThat(arrival.hashed().blob()).isEqualTo(Sha256.of(sent));
    HashedFile passed = passOn(sent);
    assertThat(passed.blob()).isEqualTo(Sha256.of(sent));
    assertThat(passed.unchecked()).hasBinaryContent(sent);
  }

  @Test
  void neitherNodeGivesAHashToBytesThatHaveChangedSince() throws IOException {
    for (byte[] damaged :
        List.of(
            flipped(0),
            flipped(1 << 16),
            flipped(sent.length - 1),
            Arrays.copyOf(sent, sent.length - 1),
            Arrays.copyOf(sent, sent.length + 1))) {
      Files.write(arrival.unchecked(), damaged);
      assertThatIOException().isThrownBy(arrival::hashed).isNotInstanceOf(TooLarge.class);
      assertThatIOException().isThrownBy(() -> passOn(damaged));
      assertThat(peer.folder()).isEmptyDirectory();
    }
  }

  @Test
  void aGuessThatFailsIsBlamedOnTheDiskIfTheFileHasChanged() throws IOException {
    ScratchFile.PathReader<Path, Long, IOException, IOException> failing =
        _ -> {
          throw new IOException("no tar");
        };
    assertThatIOException().isThrownBy(() -> arrival.guess(failing)).withMessage("no tar");

    Files.write(arrival.unchecked(), flipped(0));

    assertThatIOException().isThrownBy(() -> arrival.guess(failing)).withMessageContaining("disk");
  }

  private HashedFile passOn(byte[] bytes) throws IOException {
    return peer.passedOn(new ByteArrayInputStream(bytes), arrival.bytes(), arrival.checksum());
  }

  private byte[] flipped(int index) {
    byte[] bytes = sent.clone();
    bytes[index] ^= 1;
    return bytes;
  }
}

package io.cutcheck.cluster.store.scratch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutcheck.cluster.common.Sha256;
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

  private ReceivedUpload arrival;

  @BeforeEach
  void arrive(@TempDir Path folder) throws IOException {
    new Random(1).nextBytes(sent);

    arrival =
        new ScratchFolder(folder.resolve("first"), 0)
            .upload(new ByteArrayInputStream(sent), sent.length);
  }

  @Test
  void itIsNamedByTheHashOfWhatTheClientSent() throws IOException {
    Files.write(arrival.unchecked(), flipped(0));
    assertThat(arrival.hashed().blob()).isEqualTo(arrival.blob()).isEqualTo(Sha256.of(sent));
  }

  @Test
  void bytesThatHaveChangedSinceAreNeitherPackedNorKept() throws IOException {
    for (byte[] damaged :
        List.of(
            flipped(0),
            flipped(1 << 16),
            flipped(sent.length - 1),
            Arrays.copyOf(sent, sent.length - 1),
            Arrays.copyOf(sent, sent.length + 1))) {
      Files.write(arrival.unchecked(), damaged);
      assertThatIOException().isThrownBy(arrival::content);
      assertThatIOException().isThrownBy(arrival.hashed()::makeDurable);
    }
  }

  @Test
  void aGuessThatFailsIsBlamedOnTheDiskIfTheFileHasChanged() throws IOException {
    ScratchFile.PathReader<Path, Long, IOException, IOException> failing =
        _ -> {
          throw new IOException("no tar");
        };
    assertThatIOException().isThrownBy(() -> arrival.peek(failing)).withMessage("no tar");

    Files.write(arrival.unchecked(), flipped(0));

    assertThatIOException().isThrownBy(() -> arrival.peek(failing)).withMessageContaining("disk");
  }

  private byte[] flipped(int index) {
    byte[] bytes = sent.clone();
    bytes[index] ^= 1;
    return bytes;
  }
}

package io.cutcheck.cluster.store.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.store.Pack;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PackSearchTest {
  @Test
  void eachPartIsFoundWhateverItsFormAndThoughNoNeighbourIsKnown() {
    var random = new Random(1);
    var pack = new Pack();
    for (int count = 0; count < 40; count++) {
      var part = new byte[600 + random.nextInt(3000)];
      random.nextBytes(part);
      if (random.nextBoolean()) {
        ByteBuffer.wrap(part).putInt(0x28B52FFD).putInt(300, 0x28B52FFD);
      } else {
        ByteBuffer.wrap(part).put(257, "ustar".getBytes(StandardCharsets.US_ASCII));
      }
      pack.add(part, Sha256.of(part));
    }
    byte[] content = pack.bytes();
    List<FileSlice> all = pack.slices(new StoredFile("f", Sha256.of(content), List.of(), 0));

    for (FileSlice slice : all) {
      assertThat(PackSearch.find("f", content, Set.of(slice.blob()))).containsExactly(slice);
    }
    assertThat(
            PackSearch.find("f", content, Set.copyOf(all.stream().map(FileSlice::blob).toList())))
        .isEqualTo(all);
  }
}

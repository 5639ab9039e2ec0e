package io.cutcheck.cluster.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  @Test
  void clustersThatHaveNotStartedYetShareNoPort() throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (int cluster = 0; cluster < 100; cluster++) {
      int first = FreePorts.freeBlock(12);
      IntStream.range(first, first + 12).forEach(ports::add);
    }
    assertThat(ports).doesNotHaveDuplicates();
  }
}

package io.cutcheck.cluster.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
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

  /** A second copy of the class knows as little of the first as another process does. */
  @Test
  void norDoThoseOfTwoProcesses() throws Exception {
    URL[] classes = {FreePorts.class.getProtectionDomain().getCodeSource().getLocation()};
    try (var loader = new URLClassLoader(classes, ClassLoader.getPlatformClassLoader())) {
      Method other = loader.loadClass(FreePorts.class.getName()).getMethod("freeBlock", int.class);
      List<Integer> ports = new ArrayList<>();
      for (int cluster = 0; cluster < 100; cluster++) {
        for (int first : List.of(FreePorts.freeBlock(8), (int) other.invoke(null, 8))) {
          IntStream.range(first, first + 8).forEach(ports::add);
        }
      }
      assertThat(ports).doesNotHaveDuplicates();
    }
  }
}

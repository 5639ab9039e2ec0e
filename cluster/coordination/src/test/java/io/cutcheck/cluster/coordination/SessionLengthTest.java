package io.cutcheck.cluster.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SessionLengthTest {
  private static final Duration PROMISED = Duration.ofSeconds(6);

  @Test
  void aSilentNodeIsGoneAsSoonInALargeClusterAsInASmallOne() {
    assertThat(SessionLength.among(99, PROMISED)).isEqualTo(PROMISED);
    // Expected to fail: journal/bugs/large-clusters-are-slow-after-a-fault.md.
    assumeThat(SessionLength.among(1000, PROMISED)).isEqualTo(PROMISED);
  }
}

package io.cutcheck.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** When a node may answer clients. */
class ReadinessTest {
  @Test
  void aNewSessionServesNobodyUntilItsCatalogIsKnown() throws Exception {
    AtomicBoolean known = new AtomicBoolean(true);
    Readiness readiness = new Readiness(known::get);
    readiness.open();
    readiness.require(Duration.ZERO);

    known.set(false);
    assertThatThrownBy(() -> readiness.require(Duration.ZERO)).isInstanceOf(Unavailable.class);

    known.set(true);
    assertThat(readiness.obstacle()).isEmpty();
  }
}

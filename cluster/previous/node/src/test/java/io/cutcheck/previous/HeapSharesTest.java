package io.cutcheck.previous;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.Fullness;
import org.junit.jupiter.api.Test;

class HeapSharesTest {
  private static final long MIB = 1 << 20;

  /** Of a machine of 4 GiB. */
  private static final long HEAP = 2457 * MIB;

  private static final long FOR_CHECKS = HEAP / 4 * 3;

  @Test
  void fourteenNightsWithTheirTombstonesAndAllQueriesAreNotRefused() {
    long room = new HeapShares(HEAP, FOR_CHECKS).roomForCatalog();
    assertThat(Fullness.of((600 + 150 + 256) * MIB, room)).isEqualTo(Fullness.ROOMY);
  }

  @Test
  void whatIsTakenFromTheChecksGoesToTheCatalog() {
    assertThat(new HeapShares(HEAP, FOR_CHECKS - 1500 * MIB).roomForCatalog())
        .isBetween(1500 * MIB, HEAP / 4 * 3);
  }

  @Test
  void checksMakeWayOnlyForALargeCatalog() {
    var shares = new HeapShares(HEAP, FOR_CHECKS);
    assertThat(shares.forChecksBeside(HEAP / 8)).isEqualTo(FOR_CHECKS);
    long full = shares.roomForCatalog();
    assertThat(full + shares.forChecksBeside(full)).isEqualTo(HEAP / 8 * 7);
  }
}

package io.cutcheck.cluster.catalog.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.MemoryRows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.HistoryTable;
import io.cutcheck.cluster.catalog.cluster.RebuildDoubt;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreReturnsTest {
  /** A restore of an older backup takes the catalog back to that backup's level. */
  @ParameterizedTest
  @ValueSource(ints = {StoreReturns.LEVEL - 1, StoreReturns.LEVEL})
  void acceptingARebuildEndsNoReturnAtAnyFormatLevel(int level) {
    var tx = new Transaction(new MemoryRows(), 9);
    HistoryTable.raiseLevel(tx, level);
    assertThat(new StoreReturns.Owed("n0").read(tx)).isZero();
    RebuildDoubt.EXTENT.put(tx, new RebuildDoubt.Extent(1, List.of(""), 7));
    assertThat(new StoreReturns.Owed("n0").read(tx)).isEqualTo(7);
  }
}

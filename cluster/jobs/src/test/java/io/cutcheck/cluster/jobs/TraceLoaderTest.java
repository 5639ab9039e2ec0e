package io.cutcheck.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.simulation.RowFixtures;
import java.util.List;
import org.junit.jupiter.api.Test;

class TraceLoaderTest {
  private final TraceLoader loader = new TraceLoader(null, 200 << 20, 400 << 20);

  /** The logs are lost, which a loader notices only once it sets out to read them. */
  @Test
  void aRunBeyondTheHeapIsNotReadButOneBeyondALoweredOptionIs() {
    RunRow run = new RowFixtures(new MemoryCatalog()).addRun("big", List.of("a"));

    assertThatThrownBy(() -> loader.load(run.withLogs(null, facts(1000, 903)), false))
        .hasMessageContaining("big needs 301 MiB, and this node has 300");
    assertThatThrownBy(() -> loader.load(run.withLogs(null, facts(1000, 900)), false))
        .hasMessageContaining("is lost");
  }

  @Test
  void optionalWorkNeedsRoomToReadTheRunAndToCheckIt() {
    assertThat(loader.fitsWithEase(facts(1000, 200))).isTrue();
    assertThat(loader.fitsWithEase(facts(1000, 201))).isFalse();
    assertThat(loader.fitsWithEase(facts(1_000_000, 0))).isFalse();
  }

  private static RunFacts facts(int events, long readingMib) {
    return new RunFacts(null, 2, events, 50 << 20, true, readingMib << 20);
  }
}

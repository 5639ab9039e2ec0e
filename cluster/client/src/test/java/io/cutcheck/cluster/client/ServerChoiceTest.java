package io.cutcheck.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerChoiceTest {
  private final ServerChoice choice =
      new ServerChoice(
          List.of(URI.create("http://a"), URI.create("http://b"), URI.create("http://c")), null);

  @Test
  void aNodeThatKeepsAnUploadGetsNoMoreWhileOthersHaveNone() {
    ServerHealth slow = choice.next(true, null);
    var chosen = new HashSet<ServerHealth>();
    for (int upload = 0; upload < 20; upload++) {
      ServerHealth server = choice.next(true, null);
      chosen.add(server);
      server.openUploads().decrementAndGet();
    }
    assertThat(chosen).hasSize(2).doesNotContain(slow);
  }

  @Test
  void aRepetitionGoesElsewhereThoughItsNodeHasTheFewest() {
    ServerHealth first = choice.next(true, null);
    choice.next(true, null);
    choice.next(true, null);
    first.openUploads().decrementAndGet();

    assertThat(choice.next(true, first)).isNotSameAs(first);
  }

  @Test
  void anUploadIsOverdueOnlyBesideMuchQuickerOnesOfItsSize() {
    var times = new UploadTimes();
    assertThat(times.isOverdue(1000, Duration.ofHours(1))).isFalse();
    for (int upload = 0; upload < 10; upload++) {
      times.add(1000, Duration.ofSeconds(1));
    }
    assertThat(times.isOverdue(1000, Duration.ofSeconds(7))).isTrue();
    assertThat(times.isOverdue(10, Duration.ofSeconds(5))).isFalse();
    assertThat(times.isOverdue(10_000, Duration.ofSeconds(50))).isFalse();
    for (int upload = 0; upload < 3; upload++) {
      times.add(1000, Duration.ofSeconds(7));
    }
    assertThat(times.isOverdue(1000, Duration.ofSeconds(20))).as("all have become slow").isFalse();
  }
}

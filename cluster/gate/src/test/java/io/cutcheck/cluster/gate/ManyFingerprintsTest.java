package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.view.issues.CommonCause;
import io.cutcheck.view.issues.NightFailures;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManyFingerprintsTest {
  private final PlayedLine line = new PlayedLine();

  @ParameterizedTest
  @CsvSource({"3000, false", "8300, true"})
  void aNewOneFailsHoweverManyThereAre(int count, boolean areTooMany) {
    line.record(batch(IntStream.range(0, count)));

    BatchFailures oneNew = batch(IntStream.rangeClosed(0, count).filter(it -> it != count - 1));
    assertThat(line.compare(oneNew).hasUnexcused()).isTrue();
    BatchFailures reversed = batch(IntStream.range(0, count).map(it -> count - 1 - it));
    assertThat(line.compare(reversed).hasUnexcused()).isEqualTo(areTooMany);
  }

  @Test
  void oneBugIsOneIssueThoughMostOfItsWaysAreNotCompared() {
    var night = new NightFailures("b", "s");
    for (int run = 0; run < 90; run++) {
      String way = "way " + run;
      // The last run also fails a fiftieth question, for a reason of its own.
      night.add(
          "r" + run,
          IntStream.range(0, run < 89 ? 49 : 50)
              .mapToObj(it -> PlayedLine.failure("q" + it, way, it / 49))
              .toList());
    }

    assertThat(new CommonCause(night).group(night.fingerprints()).stream().map(List::size))
        .containsExactly(49 * 90, 1);
  }

  private BatchFailures batch(IntStream ways) {
    return line.batch(
        Set.of("q"),
        ways.mapToObj(it -> List.of(PlayedLine.failure("q", "way " + it, 0))).toList());
  }
}

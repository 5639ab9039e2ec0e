package io.cutcheck.cluster.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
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

  private BatchFailures batch(IntStream ways) {
    return line.batch(
        Set.of("q"),
        ways.mapToObj(it -> List.of(PlayedLine.failure("q", "way " + it, 0))).toList());
  }
}

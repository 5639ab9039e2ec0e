package io.cutcheck.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The order of a line of long work. */
class ServiceHistoryTest {
  @Test
  void workOfMinutesKeepsItsPlaceInLineAndEndlessWorkGoesToTheEnd() {
    ServiceHistory endless = history(0, 120, 603);
    ServiceHistory brief = history(600, 2, 605);
    ServiceHistory longer = history(600, 5, 606);
    ServiceHistory newer = history(601, 0, 601);
    ServiceHistory newest = history(607, 0, 607);

    assertThat(List.of(brief, newer, endless, longer, newest))
        .isSortedAccordingTo(ServiceHistory.SENIOR);
  }

  /** All in minutes. */
  private static ServiceHistory history(long requestedAt, long used, long servedAt) {
    var history = new ServiceHistory(Duration.ofMinutes(requestedAt).toNanos());
    history.charge(Duration.ofMinutes(used).toNanos(), Duration.ofMinutes(servedAt).toNanos());
    return history;
  }
}

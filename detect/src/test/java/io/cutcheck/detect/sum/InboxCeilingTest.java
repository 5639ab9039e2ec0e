package io.cutcheck.detect.sum;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.formula.InFlightSum;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Messages;
import io.cutcheck.trace.Trace;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InboxCeilingTest {
  @Test
  void noCutExceedsTheCeilingAndMostRunsReachIt() {
    int inboxes = 0;
    int reached = 0;
    for (int seed = 0; seed < 500; seed++) {
      Trace trace = RandomRuns.tiny(seed).trace();
      Messages messages = trace.messages();
      int[] inbox =
          IntStream.range(0, messages.count()).filter(m -> messages.destination(m) == 0).toArray();
      if (inbox.length > 0) {
        long[] weights = new SplittableRandom(seed).longs(inbox.length, 1, 9).toArray();
        InFlightSum sum = new InFlightSum(inbox, weights);
        long most =
            new BruteForce(trace)
                .cuts().stream().mapToLong(cut -> weightAt(cut, sum, trace)).max().orElseThrow();
        long ceiling = new InboxCeiling(trace).of(sum);
        assertThat(ceiling).as("seed %d", seed).isGreaterThanOrEqualTo(most);
        inboxes++;
        reached += ceiling == most ? 1 : 0;
      }
    }
    assertThat(reached).isGreaterThan(inboxes * 3 / 4);
  }

  private static long weightAt(int[] cut, InFlightSum sum, Trace trace) {
    long weight = 0;
    for (int entry = 0; entry < sum.size(); entry++) {
      int receive = trace.messages().receiveEvent(sum.message(entry));
      boolean sent = trace.events().isIn(trace.messages().sendEvent(sum.message(entry)), cut);
      boolean received = receive != Messages.LOST && trace.events().isIn(receive, cut);
      weight += sent && !received ? sum.weight(entry) : 0;
    }
    return weight;
  }
}

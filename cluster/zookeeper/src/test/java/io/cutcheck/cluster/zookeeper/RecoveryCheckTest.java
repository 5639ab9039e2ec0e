package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every case of who acknowledged a write, and of who answers when server 0 has forgotten it. */
class RecoveryCheckTest {
  private static final long BLANK = 0;
  private static final long BEFORE = 1;
  private static final long WRITE = 2;

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void aServerWaitsExactlyWhileTheSilentOnesCouldBeHidingAWrite(int size) {
    List<ServerAddress> servers =
        IntStream.range(0, size).mapToObj(k -> new ServerAddress("k" + k, 1)).toList();
    Ensemble ensemble = Ensemble.foundedBy(servers);
    for (long own : List.of(BLANK, BEFORE)) {
      // Sets of servers are bit masks. Server 0 is in every set of replicas, and is never asked.
      for (int heard = 0; heard < 1 << size; heard += 2) {
        boolean safe = true;
        boolean starts = true;
        for (int holders = 1; holders < 1 << size; holders += 2) {
          if (Integer.bitCount(holders) > size / 2) {
            Map<ServerAddress, ServerStatus> answers = new HashMap<>();
            for (int k = 1; k < size; k++) {
              if ((heard >> k & 1) == 1) {
                answers.put(servers.get(k), at((holders >> k & 1) == 1 ? WRITE : BEFORE, ensemble));
              }
            }
            RecoveryCheck check = new RecoveryCheck(servers.getFirst(), at(own, ensemble), answers);
            safe &= check.floor() == WRITE;
            starts = check.obstacle().isEmpty();
          }
        }
        assertThat(starts)
            .as("at %d, having heard %s", own, Integer.toBinaryString(heard))
            .isEqualTo(safe);
      }
    }
  }

  private static ServerStatus at(long position, Ensemble ensemble) {
    return new ServerStatus(ServerStatus.Phase.JOINING, position, 0, ensemble, ensemble, 0);
  }
}

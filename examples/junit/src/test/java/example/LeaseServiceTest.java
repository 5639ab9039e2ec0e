package example;

import io.cutcheck.junit.Cutcheck;
import io.cutcheck.log.RunLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaseServiceTest {
  private static final String TWO_LEASES = "possibly count(p.holds_lease for p in procs) >= 2";

  @Test
  @Cutcheck(query = TWO_LEASES)
  void waitingForTheReleaseIsSafe(RunLog run) throws InterruptedException {
    new LeaseService(run, true).serve(List.of("a", "b"));
  }

  /** The leases hardly ever overlap in time, but nothing prevents it. Remove expect to see why. */
  @Test
  @Cutcheck(query = TWO_LEASES, expect = "held")
  void waitingForAWhileIsNot(RunLog run) throws InterruptedException {
    new LeaseService(run, false).serve(List.of("a", "b"));
  }
}

package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.testkit.Seeds;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The method {@code windows}. For a longer search, give {@code -Druns=3000}. */
class WindowsTest {
  private static final int RUNS = Integer.getInteger("runs", 40);

  @Test
  void forcedOnItAgreesWithBruteForceAndTheCheckerJudgesEachClaimRightly() {
    var all = new AtomicInteger();
    var open = new AtomicInteger();
    Seeds.inParallel(
        LongStream.range(0, RUNS),
        seed -> {
          for (Claim claim : WindowClaims.of(seed)) {
            String level = new Claim.Judge().apply(claim);
            assertThat(claim.isMisjudgedAs(level)).as("%s is %s", claim, level).isFalse();
            all.incrementAndGet();
            open.addAndGet(level.equals("IN_FULL") || level.equals("REFUSED") ? 0 : 1);
          }
        });
    System.out.printf("%s claims, %s left open%n", all, open);
    assertThat(open.get()).isLessThan(all.get() / 100);
  }
}

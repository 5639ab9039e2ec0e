package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutcheck.testkit.CopyLoader;
import io.cutcheck.testkit.PlantedBugs;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/**
 * The checker confirms no claim that is only just false, and refuses none that is true. {@link
 * CheckerBugsTest} measures how many bugs that would catch.
 */
@Execution(CONCURRENT)
class FalseClaimsTest {
  static final String CHECKER = "io.cutcheck.verify.";

  @TempDir Path scratch;

  @Test
  void onTheFirstRounds() {
    assertJudgedRightly(ClaimCorpus.ofRounds(IntStream.of(0, 1), scratch), new Claim.Judge());
  }

  @Test
  void onTheKeptClaimsAndWithEveryThresholdLowered() throws Exception {
    List<Claim> claims = KeptClaims.readAll(scratch);
    assertThat(claims).isNotEmpty();
    assertNoneIsMisjudged(claims, new Claim.Judge());
    assertNoneIsMisjudged(claims, loweredJudge());
  }

  @Test
  @Tag("long")
  void onAllRoundsAndWithEveryThresholdLowered() throws Exception {
    List<Claim> claims = ClaimCorpus.committed(scratch);
    assertJudgedRightly(claims, new Claim.Judge());
    assertJudgedRightly(claims, loweredJudge());
  }

  @SuppressWarnings("unchecked")
  private Function<Claim, String> loweredJudge() throws Exception {
    var lowered =
        new CopyLoader(
            CHECKER,
            Claim.Judge.class,
            LoweredThresholds.compileInto(scratch),
            UnaryOperator.identity());
    return (Function<Claim, String>)
        lowered.loadClass(Claim.Judge.class.getName()).getConstructor().newInstance();
  }

  private static void assertJudgedRightly(List<Claim> claims, Function<Claim, String> judge) {
    List<String> levels = assertNoneIsMisjudged(claims, judge);
    // A checker that gives up is never wrong.
    assertThat(levels.stream().filter(it -> it.equals("IN_FULL") || it.equals("REFUSED")).count())
        .isGreaterThan(claims.size() * 9L / 10);
  }

  /** Returns the level that was found for each claim. */
  private static List<String> assertNoneIsMisjudged(
      List<Claim> claims, Function<Claim, String> judge) {
    List<String> levels =
        PlantedBugs.onTrialThreads(
            claims,
            claim -> {
              try {
                return judge.apply(claim);
              } catch (RuntimeException e) {
                throw new AssertionError("the checker fails on " + claim, e);
              }
            });
    for (int i = 0; i < claims.size(); i++) {
      assertThat(claims.get(i).isMisjudgedAs(levels.get(i)))
          .as("%s is %s", claims.get(i), levels.get(i))
          .isFalse();
    }
    return levels;
  }
}

package io.cutcheck.verify.solved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.maxsat.Inference;
import io.cutcheck.maxsat.Inference.Clique;
import io.cutcheck.maxsat.Inference.Core;
import io.cutcheck.maxsat.Inference.Relaxation;
import io.cutcheck.maxsat.Instance;
import io.cutcheck.maxsat.Instance.Weighted;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.limits.CheckerLimitReached;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The replay refuses a step that goes just beyond each of its conditions. */
class ForgedInferencesTest {
  // The members, at the places 0 to 7. Each weighs 2.
  private static final int A = 0;
  private static final int B = 2;
  private static final int C = 4;
  private static final int D = 6;
  private static final int E = 8;
  private static final int F = 10;
  private static final int G = 12;
  private static final int NEVER = 14;

  /** Two of the last core are false. It comes after "one is", for all four and for each half. */
  private static final int TWO_FALSE = 22;

  /** A excludes B and C. Of D, E, F and G, one is false. The optimum is 10. */
  private static final Instance INSTANCE =
      new Instance(
          8,
          List.of(
              of(A ^ 1, B ^ 1), of(A ^ 1, C ^ 1), of(D ^ 1, E ^ 1, F ^ 1, G ^ 1), of(NEVER ^ 1)),
          List.of(),
          new Weighted(of(A, B, C, D, E, F, G, NEVER), new long[] {2, 2, 2, 2, 2, 2, 2, 2}));

  private static final Core ALL_FOUR = new Core(of(D, E, F, G), 2);

  @Test
  void theTrueProofShowsTheOptimumAndNoLess() {
    BoundReplay replay = after(new Inference.Impossible(7), new Clique(of(0, 1), 2), ALL_FOUR);
    assertThat(replay.excludes(11)).isTrue();
    assertThat(replay.excludes(10)).isFalse();
  }

  @Test
  void aDemandShowsNothingAboutLess() {
    BoundReplay replay =
        after(new Inference.Demand(15), new Inference.Demand(3), new Inference.Lemma(of()));
    assertThat(replay.excludes(15)).isTrue();
    assertThat(replay.excludes(14)).isFalse();
  }

  @Test
  void aCliqueNeedsEachPair() {
    refusesTheLast(new Clique(of(0, 1, 2), 1));
    refusesTheLast(new Clique(of(1, 2, 0), 1));
    refusesTheLast(new Clique(of(1, 0, 2), 1));
    refusesTheLast(new Clique(of(0, 0), 1));
  }

  @Test
  void aPlaceMustBeOneOfTheObjective() {
    for (int place : of(-1, 8, 71)) {
      refusesTheLast(new Clique(of(place), 1));
      refusesTheLast(new Inference.Impossible(place));
    }
    refusesTheLast(new Inference.Impossible(6));
  }

  @Test
  void noWeightIsTakenTwice() {
    refusesTheLast(new Clique(of(0, 1), 3));
    refusesTheLast(new Clique(of(0, 1), 2), new Clique(of(0, 2), 1));
    refusesTheLast(new Clique(of(1, 0), 2), new Clique(of(2, 0), 1));
    refusesTheLast(new Core(of(B, A), 2), new Core(of(C, A), 1));
    refusesTheLast(new Inference.Impossible(7), new Inference.Impossible(7));
    refusesTheLast(new Core(of(NEVER, A ^ 1), 1));
  }

  @Test
  void aWeightIsPositiveAndAGroupHasMembers() {
    for (int weight : of(0, -1)) {
      refusesTheLast(new Core(of(A, B), weight));
      refusesTheLast(new Clique(of(0, 1), weight));
      refusesTheLast(ALL_FOUR, new Relaxation(0, 2, weight));
    }
    refusesTheLast(new Clique(of(), 1));
  }

  @Test
  void aRelaxationSpendsNoMoreThanItsCoreHas() {
    refusesTheLast(ALL_FOUR, new Relaxation(0, 1, 1));
    refusesTheLast(ALL_FOUR, new Relaxation(0, 5, 1));
    refusesTheLast(ALL_FOUR, new Relaxation(0, 2, 3));
    refusesTheLast(ALL_FOUR, new Relaxation(0, 4, 2), new Relaxation(0, 4, 1));
  }

  @Test
  void aCountIsForcedOnlyByEnoughFalseMembers() {
    var twoFalse = new Relaxation(0, 2, 2);
    for (int one = D; one <= G; one += 2) {
      refusesTheLast(ALL_FOUR, twoFalse, new Inference.Lemma(of(TWO_FALSE, one)));
      for (int other = D; other < one; other += 2) {
        assertThat(
                after(ALL_FOUR, twoFalse, new Inference.Lemma(of(TWO_FALSE, one, other)))
                    .excludes(15))
            .isTrue();
      }
    }
    refusesTheLast(ALL_FOUR, twoFalse, new Core(of(TWO_FALSE ^ 1), 1));
  }

  private static int[] of(int... numbers) {
    return numbers;
  }

  private static BoundReplay after(Inference... steps) {
    var replay = new BoundReplay(INSTANCE, Meter.unlimited());
    List.of(steps).forEach(replay);
    return replay;
  }

  private static void refusesTheLast(Inference... steps) {
    BoundReplay replay = after();
    List.of(steps).subList(0, steps.length - 1).forEach(replay);
    assertThatThrownBy(() -> replay.accept(steps[steps.length - 1]))
        .isInstanceOf(CheckerLimitReached.class);
  }
}

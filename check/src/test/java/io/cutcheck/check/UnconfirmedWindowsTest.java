package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.SkewAwareDetector;
import io.cutcheck.detect.search.Budget;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.GossipRuns;
import io.cutcheck.trace.Trace;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the windows have solved is no verdict until the checker has confirmed all of it. */
class UnconfirmedWindowsTest {
  private static final Trace TRACE = GossipRuns.of(24, 10_000).trace();

  /** The peak is 11. */
  private static final Question BEYOND = Question.adHoc("possibly " + GossipRuns.LAGGING + " > 11");

  @Test
  void aCheckThatRunsOutLeavesTheQuestionIncompleteAndTheSuggestedBudgetDecidesIt() {
    Budget budget = Budget.of(TRACE, Budget.DEFAULT_STEPS);
    Decision solved =
        new SkewAwareDetector(TRACE)
            .decide(BEYOND.query(), BEYOND.skew(), budget, Workers.inline());
    budget.chargeCheck(budget.withSetAside(), true);
    var checker = new Checker(TRACE);

    Verdict open = checker.publish(BEYOND, solved, List.of(), budget, CheckOptions.DEFAULT);

    assertThat(open.outcome())
        .isInstanceOfSatisfying(
            Outcome.Incomplete.class,
            it -> {
              assertThat(it.coverage())
                  .startsWith("the windows are solved, but the budget ran out");
              Verdict again =
                  checker.check(BEYOND.withBudget(it.suggestedBudget()), CheckOptions.DEFAULT);
              assertThat(again.status()).isEqualTo(Status.NEVER_HELD);
              assertThat(again.outcome().method()).isEqualTo("windows");
              assertThat(Certification.in(again)).hasValue("confirmed in full");
            });
    assertThat(Certification.in(open)).isEmpty();
  }
}

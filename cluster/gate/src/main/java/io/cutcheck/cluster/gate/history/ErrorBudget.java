package io.cutcheck.cluster.gate.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.view.issues.Fingerprint;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Divides a gate's one false alarm in 100 among its tests: evenly among the questions, and then
 * among each one's fingerprints, so that a question with hundreds does not blunt the others' tests.
 *
 * <p>Let runs be independent and the code unchanged. A test errs with at most its level, whatever
 * the true rate is, and the shares of all fingerprints add up to one. To fail on a fingerprint's
 * rate, the gate must find it above one of two counts: its mute's, or else its line's. That gives 2
 * / 1,000. A question's muted and its other fingerprints together, each against two counts, give 4
 * / 2,000, and their bands 4 / 4,000. That a bug's first night was picked for having it only raises
 * its allowance. An absence only gets less likely as it lasts, so a bug is closed at some gate only
 * if its absence is unlikely at that very gate: one test for each, however many nights have looked,
 * and 1 / 200 for all. The sum is 1 / 100.
 *
 * @param fingerprints by question, how many of its fingerprints are tested
 */
public record ErrorBudget(Map<String, Long> fingerprints) {
  public static ErrorBudget among(Stream<Bug> tested) {
    return new ErrorBudget(
        tested
            .map(LineBugs::fingerprint)
            .distinct()
            .collect(groupingBy(Fingerprint::question, counting())));
  }

  public FisherTest ofRate(Bug bug) {
    return new FisherTest(share(bug) / 1000);
  }

  /**
   * A bug with only one count needs no second test. Of so many in one question, the commonest is
   * tested with all those shares. To be picked for a high count only makes it likelier to pass.
   * Only the line's history picks it, so more failures never blunt a test.
   */
  public FisherTest ofCommonest(Bug bug, int withOneCount) {
    return new FisherTest(withOneCount * share(bug) / 1000);
  }

  /** For several fingerprints of one question together. */
  public FisherTest ofJointRate() {
    return new FisherTest(shareOfQuestion() / 2000);
  }

  /** For one of so many bands of them. */
  public FisherTest ofBand(int bands) {
    return new FisherTest(shareOfQuestion() / 4000 / Math.max(1, bands));
  }

  FisherTest ofAbsence(Bug bug) {
    return new FisherTest(share(bug) / 200);
  }

  private double share(Bug bug) {
    return shareOfQuestion() / fingerprints.getOrDefault(bug.question(), 1L);
  }

  private double shareOfQuestion() {
    return 1.0 / Math.max(1, fingerprints.size());
  }
}

package io.cutcheck.cluster.gate.decision;

import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.gate.batch.BatchFailures;
import io.cutcheck.cluster.gate.batch.RunSamples;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A client hands back the night that its gate was given. It must not be able to add to that. */
public final class NightCheck {
  /** What a version adds to its suite's name. */
  private static final int LONGEST_LABEL = 32;

  private NightCheck() {}

  /** Whether it has only these questions and failures, and else nothing longer than a name. */
  public static boolean isOf(Night night, BatchFailures batch) {
    Set<List<String>> prints =
        batch.runs().fingerprints().stream()
            .map(it -> List.of(it.question(), it.key(), it.id()))
            .collect(Collectors.toSet());
    Stream<String> names =
        Stream.concat(
            night.issueRuns().keySet().stream(),
            night.seen().flatMap(it -> Stream.of(it.issue(), it.run(), it.suite())));
    return night.questions().stream().allMatch(it -> batch.asks(it.question(), it.wording()))
        && night.seen().allMatch(it -> batch.asks(it.question(), it.wording()))
        && night
            .seen()
            .allMatch(it -> prints.contains(List.of(it.question(), it.key(), it.fingerprint())))
        && (night.logs() == null || night.logs().length() <= LONGEST_LABEL)
        && night.seen().allMatch(it -> it.sample().size() <= RunSamples.MOST_OF_A_FINGERPRINT)
        && night.issueRuns().size() <= prints.size()
        && names.allMatch(it -> it == null || it.length() <= NameRule.LONGEST + LONGEST_LABEL);
  }
}

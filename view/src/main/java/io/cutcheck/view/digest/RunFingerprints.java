package io.cutcheck.view.digest;

import io.cutcheck.query.Consequences;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Report;
import io.cutcheck.query.Verdict;
import io.cutcheck.view.issues.Fingerprint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The fingerprints under which the gate judges one report's failures. */
public final class RunFingerprints {
  private RunFingerprints() {}

  /** By the name of each question that has failed: its own, or that of the one it follows from. */
  public static Map<String, Fingerprint> of(Report report) {
    Map<String, String> keys = new HashMap<>();
    Map<String, List<String>> leaders = new HashMap<>();
    for (Verdict verdict : report.verdicts()) {
      if (verdict.isUnexpected()) {
        keys.put(verdict.name(), VerdictSummary.of(verdict).key());
        leaders.put(verdict.name(), verdict.followsFrom());
      }
    }
    return of(keys, new Consequences(leaders));
  }

  /** The same, each followed by those of its further causes, unless it follows from another. */
  public static Map<String, List<Fingerprint>> allOf(Report report) {
    Map<String, Fingerprint> first = of(report);
    Map<String, List<Fingerprint>> all = new HashMap<>();
    for (Verdict verdict : report.verdicts()) {
      if (first.get(verdict.name()) instanceof Fingerprint print) {
        List<String> further =
            print.question().equals(verdict.name())
                ? VerdictSummary.furtherKeysOf(verdict)
                : List.of();
        all.put(
            verdict.name(),
            Lists.concat(
                List.of(print), Lists.map(further, key -> new Fingerprint(verdict.name(), key))));
      }
    }
    return all;
  }

  /** As {@link #of(Report)}, from the key of each question that has failed. */
  public static Map<String, Fingerprint> of(Map<String, String> keys, Consequences consequences) {
    Map<String, Fingerprint> prints = new HashMap<>();
    for (String question : keys.keySet()) {
      String origin = consequences.origin(question, keys::containsKey);
      prints.put(question, new Fingerprint(origin, keys.get(origin)));
    }
    return prints;
  }
}

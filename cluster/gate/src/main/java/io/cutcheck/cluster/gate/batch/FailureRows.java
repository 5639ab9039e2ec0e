package io.cutcheck.cluster.gate.batch;

import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.view.digest.BatchDigest.Kind;
import io.cutcheck.view.digest.VerdictSummary;
import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.Subjects;
import io.cutcheck.view.text.Truncation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;

/** Turns a report into the rows by which its verdicts are grouped, and those back. */
public final class FailureRows {
  private static final int MOST_LEAD_UP = 12;
  private static final int LONGEST_WARNING = 200;

  private FailureRows() {}

  /** One for each verdict that needs attention, and one if the run itself has a warning. */
  public static List<Failure> of(Report report) {
    var rows = new ArrayList<Failure>();
    if (!report.warnings().isEmpty()) {
      String key = Truncation.truncate(report.warnings().getFirst(), LONGEST_WARNING);
      var summary = new VerdictSummary(Status.RUNNING, true, false, key, List.of());
      rows.add(row(Failure.WHOLE_RUN, "", Kind.WARNED, summary));
    }
    for (int at = 0; at < report.verdicts().size(); at++) {
      Verdict verdict = report.verdicts().get(at);
      VerdictSummary summary = VerdictSummary.of(verdict);
      Kind kind = summary.problemKind(verdict.expect());
      if (kind != null && verdict.status() != Status.CANCELLED) {
        rows.add(row(at, verdict.name(), kind, summary));
      }
    }
    return rows;
  }

  private static Failure row(int question, String name, Kind kind, VerdictSummary summary) {
    Subjects subjects = summary.subjects();
    return new Failure(
        question,
        new Fingerprint(name, summary.key()).id(),
        word(kind),
        summary.key(),
        summary.leadUp().stream().limit(MOST_LEAD_UP).toList(),
        subjects.processes().stream().boxed().toList(),
        subjects.variables().stream().boxed().toList(),
        subjects.sorts().stream().boxed().toList(),
        summary.furtherKeys());
  }

  public static String word(Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  static Subjects subjects(Failure row) {
    return new Subjects(bits(row.processes()), bits(row.variables()), bits(row.sorts()));
  }

  private static BitSet bits(List<Integer> hashes) {
    var bits = new BitSet(0);
    hashes.forEach(bits::set);
    return bits;
  }
}

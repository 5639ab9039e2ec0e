package io.cutcheck.cli.output;

import io.cutcheck.cli.TextFormat;
import io.cutcheck.query.Expectation;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Status;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Counts, for each question that is expected to hold sometimes, the runs in which it did. */
final class Coverage {
  /** One question, over all the runs. */
  record Count(String question, int runs, int decided, int held) {
    boolean isMissed() {
      return Expectation.SOMETIMES.isMissedOver(runs, decided, held);
    }

    String inWords() {
      return "held in %s of %s%s"
          .formatted(
              TextFormat.number(held),
              TextFormat.count(runs, "run"),
              decided < runs ? ", and is undecided in " + TextFormat.number(runs - decided) : "");
    }
  }

  private final Map<String, Count> counts = new LinkedHashMap<>();

  Coverage(Suite suite, int runs) {
    for (Question question : suite.questions()) {
      if (question.expect() == Expectation.SOMETIMES) {
        counts.put(question.name(), new Count(question.name(), runs, 0, 0));
      }
    }
  }

  void add(Report report) {
    for (Verdict verdict : report.verdicts()) {
      int decided = verdict.status().isDecided() ? 1 : 0;
      int held = verdict.status() == Status.HELD ? 1 : 0;
      counts.computeIfPresent(
          verdict.name(),
          (name, old) -> new Count(name, old.runs(), old.decided() + decided, old.held() + held));
    }
  }

  List<Count> counts() {
    return List.copyOf(counts.values());
  }
}

package io.cutcheck.cli.gate;

import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.output.RunOrigin;
import io.cutcheck.cluster.gate.issues.IssueOrigin;
import io.cutcheck.cluster.gate.issues.IssueOrigin.TestedBatch;
import io.cutcheck.query.CommandTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** An issue's good and bad nights and its failing runs, for people. */
final class IssueOriginText {
  private IssueOriginText() {}

  static List<String> lines(IssueOrigin origin) {
    var lines = new ArrayList<String>();
    lines.add(
        "last good: " + (origin.lastGood() == null ? "none is kept" : inWords(origin.lastGood())));
    lines.add("first bad: " + inWords(origin.firstBad()));
    lines.add("last bad:  " + inWords(origin.latest()));
    for (IssueOrigin.FailingRun run : origin.runs()) {
      lines.add(("  " + run.run() + "  " + RunOrigin.inWords(run.tags())).stripTrailing());
      if (run.reproduce() != null) {
        lines.add("    reproduce: " + run.reproduce());
      }
    }
    int unlisted = origin.latest().failed() - origin.runs().size();
    if (unlisted > 0) {
      lines.add("  and " + TextFormat.number(unlisted) + " more; cutcheck export has them all");
    }
    return lines.stream().map(TextFormat::printable).toList();
  }

  private static String inWords(TestedBatch batch) {
    return "%s, in %s of %s%s%s"
        .formatted(
            batch.batch(),
            TextFormat.number(batch.failed()),
            TextFormat.count(batch.runs(), "run"),
            batch.commits().isEmpty() ? "" : ", commit ",
            batch.commits().stream()
                .map(CommandTemplate::quoted)
                .collect(Collectors.joining(" and ")));
  }
}

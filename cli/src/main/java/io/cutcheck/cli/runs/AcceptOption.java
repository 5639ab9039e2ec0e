package io.cutcheck.cli.runs;

import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.UsageError;
import io.cutcheck.importer.DoubtKind;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/** Every importer's {@code --accept}, and how an import tells of its doubts. */
final class AcceptOption {
  @Option(
      names = "--accept",
      split = ",",
      paramLabel = "DOUBT",
      description =
          "A kind of doubt that you can rule out, as a warning names it. It becomes a note, and"
              + " is not stored with the run. Repeatable.")
  private Set<DoubtKind> accepted = new HashSet<>();

  Set<DoubtKind> kinds() {
    for (DoubtKind kind : accepted) {
      if (!kind.canBeAccepted()) {
        throw new UsageError("--accept " + kind + ": a run that lacks events can't be sealed");
      }
    }
    return accepted;
  }

  static void tell(List<String> notes, List<String> warnings, PrintWriter err) {
    notes.forEach(note -> err.println("note: " + TextFormat.printable(note)));
    warnings.forEach(text -> err.println("warning: " + TextFormat.printable(text)));
    if (!warnings.isEmpty()) {
      err.println(
          "note: every check of the run repeats these warnings, and exits 2 with --strict. A"
              + " pass that may rest on a guessed order is incomplete. If you can rule one"
              + " out, import with --accept and its name");
    }
  }
}

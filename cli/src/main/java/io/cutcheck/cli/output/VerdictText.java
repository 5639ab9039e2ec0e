package io.cutcheck.cli.output;

import io.cutcheck.check.AvoidableBinding;
import io.cutcheck.check.Reason;
import io.cutcheck.check.diagnosis.Diagnosis;
import io.cutcheck.cli.TextFormat;
import io.cutcheck.query.Cause;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats the details that are printed under a verdict that needs attention. */
final class VerdictText {
  /** The methods that decide a {@code not linearizable}. */
  private static final List<String> OF_HISTORIES = List.of("registers", "orders");

  /** A larger cut is only numbers to a reader; it is in the JSON. */
  private static final int LARGEST_CUT_SHOWN = 12;

  private VerdictText() {}

  static List<String> of(Verdict verdict, LogExcerpts excerpts) {
    if (verdict.expect().isMetBy(verdict.status())) {
      return List.of();
    }
    List<String> lines = new ArrayList<>();
    verdict.text("description").ifPresent(lines::add);
    verdict.text("owner").ifPresent(owner -> lines.add("owner: " + owner));
    lines.addAll(outcome(verdict, excerpts));
    verdict.text(Cause.DETAIL).ifPresent(cause -> lines.add("cause: " + cause));
    verdict.texts(Cause.FURTHER).forEach(cause -> lines.add("further cause: " + cause));
    verdict.text("restored").ifPresent(note -> lines.add("restored: " + note));
    Diagnosis.in(verdict)
        .ifPresent(
            diagnosis -> {
              lines.addAll(diagnosis.sentences());
              diagnosis
                  .nearest()
                  .ifPresent(
                      miss -> lines.addAll(ReasonText.of(miss.facts(), miss.cut(), excerpts)));
            });
    return lines;
  }

  /** The status, with a peak's value and with its bounds. */
  static String status(Verdict verdict) {
    return verdict.status().word()
        + (verdict.outcome() instanceof Outcome.Measured peak
            ? " " + TextFormat.number(peak.value())
            : "")
        + bound(verdict, "at_least")
        + bound(verdict, "at_most");
  }

  private static String bound(Verdict verdict, String key) {
    return verdict
        .text(key)
        .map(value -> ", " + key.replace('_', ' ') + " " + TextFormat.number(Long.parseLong(value)))
        .orElse("");
  }

  private static List<String> outcome(Verdict verdict, LogExcerpts excerpts) {
    String query = verdict.query().strip();
    return switch (verdict.outcome()) {
      case Outcome.Held held -> {
        List<String> lines = new ArrayList<>(List.of(query));
        Reason.in(verdict)
            .ifPresent(reason -> lines.addAll(ReasonText.of(reason, held.witness(), excerpts)));
        held.anyWitness()
            .ifPresent(
                it ->
                    lines.add(
                        "witness: "
                            + it.key()
                                .map(key -> "the key " + key.inWords())
                                .orElseGet(() -> cut(it))));
        yield lines;
      }
      case Outcome.Measured peak -> List.of(query, "witness: " + cut(peak.witness()));
      case Outcome.NeverHeld never when OF_HISTORIES.contains(never.method()) ->
          List.of(query, "Each key is linearizable in every schedule.");
      case Outcome.Avoidable it when OF_HISTORIES.contains(it.method()) ->
          List.of(query, "Each key is linearizable in some schedule.");
      case Outcome.Avoidable _
          when AvoidableBinding.in(verdict).orElse(null) instanceof AvoidableBinding binding ->
          List.of(
              query,
              "For "
                  + binding.inWords()
                  + ", some schedule never passes a cut where this is true; --json --proofs gives"
                  + " it.");
      case Outcome.NeverHeld never ->
          List.of(query, "False at every consistent cut: " + never.coverage());
      case Outcome.Avoidable _ ->
          List.of(
              query,
              "Some schedule never passes a cut where this is true; --json --proofs gives it.");
      case Outcome.Incomplete incomplete when incomplete.suggestedBudget() == 0 ->
          List.of(query, "Undecided, so this is NOT a pass. It covered " + incomplete.coverage());
      case Outcome.Incomplete incomplete ->
          List.of(
              query,
              "The budget ran out, so this is NOT a pass: " + incomplete.coverage(),
              "Try a budget of "
                  + incomplete.suggestedBudget()
                  + ", or see what forces a search with \"cutcheck explain\".");
      case Outcome.Invalid invalid ->
          List.of(invalid.message(), invalid.span().underline(verdict.query()));
      case Outcome.Running running -> List.of(running.progress());
      case Outcome.Cancelled _ ->
          List.of(query, "Cancelled, so this is NOT a pass. Submit it again to resume.");
      case Outcome.Failed(String message) ->
          List.of(query, "cutcheck itself failed, so this is NOT a pass: " + message);
    };
  }

  private static String cut(Outcome.Witness witness) {
    int size = witness.processes().size();
    if (size > LARGEST_CUT_SHOWN) {
      long events = witness.states().stream().mapToLong(Integer::longValue).sum();
      return "a consistent cut of "
          + TextFormat.count(events, "event")
          + "; --json gives it in full";
    }
    return IntStream.range(0, size)
        .mapToObj(process -> witness.processes().get(process) + "=" + witness.states().get(process))
        .collect(Collectors.joining(" ", "", " (events done)"));
  }
}

package io.cutcheck.cli.stored;

import io.cutcheck.cli.TextFormat;
import io.cutcheck.cli.stored.VerdictRow.Standing;
import io.cutcheck.cluster.gate.batch.VerdictPage;
import io.cutcheck.query.Expectation;
import io.cutcheck.query.Status;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;

/** One question's verdicts in one of two batches that are compared. Seeds go by their numbers. */
final class QuestionTally {
  private final VerdictPage.Heading question;
  private final BitSet failing = new BitSet();
  private final BitSet passing = new BitSet();
  private final BitSet unsure = new BitSet();
  private final List<Long> peaks = new ArrayList<>();
  private int failed;
  private int held;
  private int decided;
  private int undecided;
  private int doubted;

  QuestionTally(VerdictPage.Heading question) {
    this.question = question;
  }

  void add(int seed, VerdictRow row) {
    if (row.outcome() == Standing.UNDECIDED) {
      undecided++;
      unsure.set(seed);
      return;
    }
    decided++;
    held += Status.HELD.word().equals(row.status()) ? 1 : 0;
    doubted += row.doubted() ? 1 : 0;
    if (row.outcome() == Standing.FAILED) {
      failed++;
      failing.set(seed);
    } else {
      (row.doubted() ? unsure : passing).set(seed);
    }
    if (row.value() != null) {
      peaks.add(row.value());
    }
  }

  boolean asksTheSameAs(QuestionTally other) {
    return question.wording().equals(other.question.wording());
  }

  /** The seeds of which some run has failed. */
  BitSet failing() {
    return failing;
  }

  /** Whether the seed has runs, and each has passed beyond doubt. */
  boolean passes(int seed) {
    return passing.get(seed) && !failing.get(seed) && !unsure.get(seed);
  }

  String inWords() {
    return decidedInWords()
        + (doubted == 0 ? "" : ", " + TextFormat.number(doubted) + " doubted")
        + (undecided == 0 ? "" : ", " + TextFormat.number(undecided) + " undecided");
  }

  private String decidedInWords() {
    if (decided == 0) {
      return "no verdict";
    }
    if (!peaks.isEmpty()) {
      List<Long> sorted = peaks.stream().sorted().toList();
      return String.format(
          Locale.ROOT,
          "%,d to %,d, median %,d",
          sorted.getFirst(),
          sorted.getLast(),
          sorted.get((sorted.size() - 1) / 2));
    }
    return Expectation.SOMETIMES.word().equals(question.expect())
        ? String.format(Locale.ROOT, "held in %,d of %,d", held, decided)
        : String.format(
            Locale.ROOT, "%,d of %,d failed (%.1f%%)", failed, decided, 100.0 * failed / decided);
  }
}

package io.cutcheck.verify.join;

import io.cutcheck.verify.batch.EvaluatorCompiler;
import io.cutcheck.verify.batch.ReadEvaluator;
import io.cutcheck.verify.batch.RowBatch;
import io.cutcheck.verify.batch.SplitHint;
import io.cutcheck.verify.formula.JoinFormula.Read;
import java.util.List;
import java.util.function.Supplier;

/**
 * Spares a {@link Bisection} its last rounds. Where halving mostly goes on until a value is single,
 * it examines two cases for each change. Cutting a short range at all its changes leaves one.
 */
final class ChangeCutter {
  private static final int MOST_CHANGES = 64;

  /** It starts to cut once it has this much credit, and then cuts at so many times more changes. */
  private static final int MOST_CREDIT = 1024;

  private static final int CUTS_A_CREDIT = 128;
  private static final int FIRST_GOODWILL = 8192;

  private record Blade(ReadEvaluator read, Sink splitter) {}

  private final RowBatch chosen;
  private final Supplier<List<Blade>> blades;
  private int credit;
  private long cutsLeft;

  /** Pieces add to it, and cases that stay open take more away. Below 0, it cuts no more. */
  private long goodwill = FIRST_GOODWILL;

  /** The pieces go to the sink. */
  ChangeCutter(Supplier<List<Read>> reads, EvaluatorCompiler compiler, Sink pieces) {
    this.chosen = compiler.context().newBatch();
    this.blades =
        Lazy.of(
            () ->
                reads.get().stream()
                    .map(it -> new Blade(compiler.read(it), RangeSplitter.at(it, compiler, pieces)))
                    .toList());
  }

  /** Cuts some of the rows that are to be halved, and takes them out of the batch and the hints. */
  void cutSome(RowBatch batch, long[] hints) {
    int shortRanges = 0;
    int lastHalvings = 0;
    for (int row = 0; row < batch.size; row++) {
      shortRanges += isShort(hints[row]) ? 1 : 0;
      lastHalvings += isShort(hints[row]) && SplitHint.weight(hints[row]) == 1 ? 1 : 0;
    }
    if (cutsLeft <= 0) {
      credit = Math.max(-MOST_CREDIT, credit + 3 * lastHalvings - shortRanges);
      cutsLeft = credit < MOST_CREDIT ? 0 : CUTS_A_CREDIT * MOST_CREDIT;
      return;
    }
    credit = 0;
    goodwill -= 4L * batch.size;
    if (goodwill >= 0 && shortRanges > lastHalvings) {
      blades.get().forEach(blade -> cut(blade, batch, hints));
    }
  }

  private static boolean isShort(long hint) {
    return SplitHint.isOwnValue(hint) && SplitHint.weight(hint) <= MOST_CHANGES;
  }

  /** Takes the rows whose hints came from this read. */
  private void cut(Blade blade, RowBatch batch, long[] hints) {
    blade.read.evaluate(batch);
    int[] taken = new int[batch.size];
    int[] kept = new int[batch.size];
    int count = 0;
    for (int row = 0; row < batch.size; row++) {
      if (isShort(hints[row])
          && hints[row] == blade.read.hints[row]
          && blade.read.firstStep[row] < blade.read.lastStep[row]) {
        cutsLeft -= SplitHint.weight(hints[row]);
        goodwill += SplitHint.weight(hints[row]);
        taken[row - count] = row;
      } else {
        hints[count] = hints[row];
        kept[count++] = row;
      }
    }
    if (count < batch.size) {
      chosen.gather(batch, taken, batch.size - count);
      batch.keep(kept, count);
      blade.splitter.push(chosen);
    }
  }
}

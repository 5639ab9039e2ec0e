package io.cutcheck.verify.batch;

import io.cutcheck.verify.formula.Name;
import io.cutcheck.verify.formula.StatePath;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Works out, for each row of a batch, the process and the range of states that a term means. */
final class StateLocator {
  /** The results, which may be the batch's own columns. Both ends of a range are included. */
  int[] processes;

  int[] from;
  int[] to;

  private final BlockContext context;
  private final StatePath term;
  private final int slot;
  private final SplitHint.Rank valueRank;
  private final SplitHint.Rank positionRank;

  /** The dimension of a name for past states; or negative, for a state at the cut. */
  private final int dimension;

  /** The messages that the results are for. Several operators in a row ask about the same. */
  private final IntArrayList located = new IntArrayList(0);

  StateLocator(BlockContext context, StatePath term) {
    this.context = context;
    this.term = term;
    this.slot = term.name().number();
    boolean isCurrent = term.name() instanceof Name.States states && states.isCurrent();
    boolean isOwn = !isCurrent || context.outerNames.contains(term.name());
    this.valueRank = isOwn ? SplitHint.Rank.OWN_VALUE : SplitHint.Rank.OTHER_VALUE;
    this.positionRank = isOwn ? SplitHint.Rank.OWN_POSITION : SplitHint.Rank.OTHER_POSITION;
    this.dimension = isCurrent ? -1 : SplitHint.dimensionOf(term.name());
    if (term.source() != StatePath.Source.NAME || term.back() != 0) {
      processes = new int[context.sizes.batch()];
      from = new int[processes.length];
      to = term.source() == StatePath.Source.NAME ? new int[processes.length] : from;
    }
  }

  void locate(RowBatch batch) {
    if (term.name() instanceof Name.Messages) {
      locateEnds(batch.members(slot), batch.size);
      return;
    }
    processes = batch.members(slot);
    if (term.source() == StatePath.Source.RANGE_START) {
      shift(batch.from(slot), 0, from, batch.size);
    } else if (term.source() == StatePath.Source.RANGE_END) {
      shift(batch.to(slot), -1, from, batch.size);
    } else if (term.back() == 0) {
      from = batch.from(slot);
      to = batch.to(slot);
    } else {
      shift(batch.from(slot), term.back(), from, batch.size);
      shift(batch.to(slot), term.back(), to, batch.size);
    }
  }

  private static void shift(int[] states, int back, int[] shifted, int count) {
    for (int row = 0; row < count; row++) {
      shifted[row] = Math.max(0, states[row] - back);
    }
  }

  private void locateEnds(int[] messages, int count) {
    if (Arrays.equals(messages, 0, count, located.elements(), 0, located.size())) {
      return;
    }
    located.clear();
    located.addElements(0, messages, 0, count);
    Run run = context.run;
    int[] first = context.first;
    boolean isSender = term.source() == StatePath.Source.SENDER;
    for (int row = 0, back = term.back(); row < count; row++) {
      int message = messages[row];
      int event = isSender ? run.send(message) : run.receive(message);
      int process = isSender ? run.processOf(event) : run.destination(message);
      processes[row] = process;
      from[row] =
          Math.max(0, (event == Run.LOST ? first[process + 1] : event) - first[process] + 1 - back);
    }
  }

  /** A hint to halve the row's range just before this state, which is not the range's first. */
  long hint(int row, int state, int weight, boolean ofValue) {
    return SplitHint.of(
        ofValue ? valueRank : positionRank,
        weight,
        dimension < 0 ? processes[row] : dimension,
        state + term.back());
  }
}

package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.interval.KeyHistory;
import io.cutcheck.detect.join.interval.NameCursor;
import io.cutcheck.detect.join.interval.ScalarNode;
import io.cutcheck.detect.join.interval.StateRange;
import io.cutcheck.detect.order.CutBounds;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Narrows a state to each stretch in which its map has one value for a key that the conditions
 * need. So the cost of a map follows its changes, never its keys times its states. A key with many
 * changes is halved first, so that the other conditions can drop long stretches of them.
 */
final class EntryScan implements Stage {
  private static final int MANY_CHANGES = 16;

  private final CaseSplitter splitter;
  private final CutBounds bounds;
  private final Stage again;
  private final NameCursor cursor;
  private final boolean current;
  private final StateRange state;
  private final KeyHistory history;
  private final ScalarNode key;
  private final Stage next;
  private final StepAccount steps;
  private final EntrySelection selection;

  /**
   * An earlier stage evaluates the key.
   *
   * @param filtered as for {@link ProbeResolver}, if any condition could drop a half
   */
  EntryScan(
      ScalarCompiler scope,
      EntrySelection selection,
      ScalarNode key,
      Optional<UnaryOperator<Stage>> filtered,
      Stage next) {
    Scalar.OfEntry entry = selection.entry();
    this.selection = selection;
    BoundName name = entry.state().name();
    this.splitter = new CaseSplitter(scope);
    this.cursor = scope.cursorOf(name);
    this.current = name.sort() == BoundName.Sort.CURRENT_STATE;
    this.state = scope.range(entry.state());
    this.history = scope.historyOf(entry);
    this.key = key;
    this.next = next;
    this.bounds = scope.context().bounds();
    Stage afterHalving = filtered.map(it -> it.apply(this)).orElse(null);
    this.again =
        afterHalving == null
            ? null
            : () -> (!scope.isOutermost() || bounds.propagate()) && afterHalving.run();
    this.steps = scope.context().steps();
  }

  @Override
  public boolean run() {
    state.load();
    int process = state.process();
    int last = state.to();
    history.seek(process, key.min());
    int end = history.endSlot();
    int first =
        end - history.firstSlot() <= 4
            ? history.firstSlot()
            : Math.max(history.firstSlot(), history.slotAt(state.from()));
    if (again != null
        && end - first > MANY_CHANGES
        && history.stateOf(first + MANY_CHANGES) <= last) {
      int middle = state.nameStateAt(history.stateOf((first + history.slotAt(last) + 1) >>> 1));
      return splitter.within(current ? null : cursor, process, 0, middle - 1, again)
          || splitter.within(current ? null : cursor, process, middle, Integer.MAX_VALUE, again);
    }
    int slot = selection.next(first, end);
    while (slot < end && history.stateOf(slot) <= last) {
      int after = selection.endOfStretch(slot, end);
      int from = state.nameStateAt(history.stateOf(slot));
      int to = after < end ? state.nameStateAt(history.stateOf(after)) - 1 : Integer.MAX_VALUE;
      steps.charge(after - slot);
      if (splitter.within(current ? null : cursor, process, from, to, next)) {
        return true;
      }
      slot = after < end && history.stateOf(after) <= last ? selection.next(after, end) : end;
    }
    return false;
  }
}

package io.cutcheck.verify.solved;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.limits.CheckerLimitReached;
import io.cutcheck.verify.limits.InvalidStep;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.order.SettledEvents;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.Restriction;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Function;

/**
 * Divides the cuts into windows, and closes each by bounds or by a {@link WindowCheck}. Each split
 * is into the cuts that have an event and those that lack it. So the windows cover all cuts
 * whichever events the proof names, and those only affect the cost.
 */
public final class Tiling {
  /** After a tile that was too large to write out, the next has at most this share of it. */
  private static final int SHARE_AFTER_FAILURE = 8;

  /** A narrower tile takes another's place if it saves one in so many events. */
  private static final int WORTH_RESTRICTING = 8;

  /**
   * The splits from {@code from} up to {@code to} are still to be made in it. Its condition is null
   * until it has been written out. A new tile of one that has just been restricted {@code waits}:
   * restricting at every other split builds far fewer terms.
   */
  private record Tile(GroundTerm condition, CutInterval cuts, int from, int to, boolean waits) {}

  private final Derivation.SolvedWindows step;
  private final Function<CutInterval, GroundTerm> writer;
  private final Meter meter;
  private final Deque<Tile> open = new ArrayDeque<>();

  // A process that is seldom heard keeps all tiles wide, so their splits say more of their size.
  private int mostSplitsWritten = Integer.MAX_VALUE;
  private long widestLeafWritten = Long.MAX_VALUE;

  private Tiling(
      Function<CutInterval, GroundTerm> writer, Derivation.SolvedWindows step, Meter meter) {
    this.writer = writer;
    this.step = step;
    this.meter = meter;
  }

  /**
   * A cut at which a condition is true, or nothing if there is none.
   *
   * @param writer gives the condition on some of the cuts
   */
  public static Optional<int[]> trueCut(
      Function<CutInterval, GroundTerm> writer,
      CutInterval cuts,
      Derivation.SolvedWindows step,
      Meter meter) {
    if (!Arrays.stream(step.splits()).allMatch(cuts.order()::isEvent)) {
      throw new InvalidStep("a window begins at an event that the run does not have");
    }
    var tiling = new Tiling(writer, step, meter);
    tiling.open.push(new Tile(null, cuts, 0, step.splits().length, false));
    Optional<int[]> found = Optional.empty();
    while (found.isEmpty() && !tiling.open.isEmpty()) {
      found = tiling.closeOrSplit(tiling.open.pop());
    }
    return found;
  }

  private Optional<int[]> closeOrSplit(Tile given) {
    CutInterval cuts = given.cuts;
    GroundTerm wider = given.condition != null ? given.condition : writtenOut(given);
    if (wider == null || given.waits && given.to - given.from > 2) {
      split(given, false);
      return Optional.empty();
    }
    GroundTerm condition = restricted(wider, cuts);
    for (boolean narrows = given.condition == null || given.from == given.to; narrows; ) {
      CutInterval fewer = PureEvents.narrow(condition, cuts, meter);
      narrows = fewer.width() < cuts.width() - cuts.width() / WORTH_RESTRICTING;
      cuts = narrows ? fewer : cuts;
      condition = narrows ? restricted(condition, cuts) : condition;
    }
    if (condition instanceof GroundTerm.Constant(long value)) {
      return value == 0 ? Optional.empty() : Optional.of(cuts.lower());
    }
    var tile = new Tile(condition, cuts, given.from, given.to, false);
    if (tile.from == tile.to && cuts.width() / 2 <= step.widest()) {
      try {
        return WindowCheck.trueCut(condition, cuts, meter);
      } catch (Gates.Overfull _) {
        // Its halves may fit.
      }
    }
    split(tile, true);
    return Optional.empty();
  }

  private GroundTerm restricted(GroundTerm condition, CutInterval cuts) {
    var settled = new SettledEvents.Between(cuts.run(), cuts.lower(), cuts.upper());
    return Restriction.of(condition, cuts.run(), settled, null, meter);
  }

  /** Null if the tile is too wide for that. */
  private GroundTerm writtenOut(Tile tile) {
    long width = tile.cuts.width();
    boolean isLast = tile.from == tile.to && width <= step.widest();
    int splits = tile.to - tile.from;
    boolean mayFit =
        splits == 0
            ? width <= widestLeafWritten
            : width <= step.piece() && splits <= mostSplitsWritten;
    try {
      return isLast || mayFit ? writer.apply(tile.cuts) : null;
    } catch (CheckerLimitReached tooLarge) {
      if (isLast) {
        throw tooLarge;
      }
      mostSplitsWritten = splits / SHARE_AFTER_FAILURE;
      widestLeafWritten = splits == 0 ? width / SHARE_AFTER_FAILURE : widestLeafWritten;
      return null;
    }
  }

  private void split(Tile tile, boolean waits) {
    int middle = (tile.from + tile.to) >>> 1;
    int event = tile.from < tile.to ? step.splits()[middle] : middleOfWidestProcess(tile.cuts);
    int next = Math.min(middle + 1, tile.to);
    tile.cuts
        .with(meter, event)
        .ifPresent(it -> open.push(new Tile(tile.condition, it, next, tile.to, waits)));
    tile.cuts
        .without(meter, event)
        .ifPresent(it -> open.push(new Tile(tile.condition, it, tile.from, middle, waits)));
  }

  private static int middleOfWidestProcess(CutInterval cuts) {
    int widest = 0;
    for (int process = 1; process < cuts.lower().length; process++) {
      widest = cuts.width(process) > cuts.width(widest) ? process : widest;
    }
    return cuts.order().first(widest) + cuts.lower()[widest] + cuts.width(widest) / 2;
  }
}

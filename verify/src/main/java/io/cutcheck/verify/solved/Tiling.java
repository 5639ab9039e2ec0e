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
import java.util.OptionalInt;
import java.util.function.Function;

/**
 * Divides the cuts into windows, and closes each by the sweep or by a {@link WindowCheck}. Each
 * split is into the cuts that have an event and those that lack it. So the windows cover all cuts
 * whichever events the proof names, and those only affect the cost.
 */
public final class Tiling {
  /** After a tile that was too large to write out, the next has at most this share of it. */
  private static final int SHARE_AFTER_FAILURE = 8;

  /** A narrower tile takes another's place if it saves one in so many events. */
  private static final int WORTH_RESTRICTING = 8;

  /**
   * The splits from {@code from} up to {@code to} are still to be made in it. It has its condition
   * in at most one form: none until that has been written out, then a sliding one, which it shares,
   * and a term once it is split by events of the checker's own.
   */
  private record Tile(
      SlidingCondition sliding, GroundTerm condition, CutInterval cuts, int from, int to) {}

  private final Derivation.SolvedWindows step;
  private final Function<CutInterval, GroundTerm> writer;
  private final Meter meter;
  private final SweepStride sweep;
  private final Deque<Tile> open = new ArrayDeque<>();

  // A process that is seldom heard keeps all tiles wide, so their splits say more of their size.
  private int mostSplitsWritten = Integer.MAX_VALUE;
  private long widestLeafWritten = Long.MAX_VALUE;

  private Tiling(
      Function<CutInterval, GroundTerm> writer,
      CutInterval cuts,
      Derivation.SolvedWindows step,
      Meter meter) {
    this.sweep = new SweepStride(cuts.order(), meter);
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
    var tiling = new Tiling(writer, cuts, step, meter);
    tiling.open.push(new Tile(null, null, cuts, 0, step.splits().length));
    Optional<int[]> found = Optional.empty();
    while (found.isEmpty() && !tiling.open.isEmpty()) {
      found = tiling.closeOrSplit(tiling.open.pop());
    }
    return found;
  }

  private Optional<int[]> closeOrSplit(Tile tile) {
    boolean isWindow = tile.from == tile.to;
    if (tile.sliding != null && sweep.refutes(tile.sliding, tile.cuts, tile.to - tile.from + 1)) {
      return Optional.empty();
    } else if (tile.sliding != null && isWindow) {
      OptionalInt middle = sweep.halvingEvent(tile.cuts);
      if (middle.isPresent()) {
        split(tile, middle.getAsInt());
        return Optional.empty();
      }
      return narrowAndClose(OpenPart.of(tile.sliding.root, meter), tile);
    }
    GroundTerm wider =
        tile.sliding != null || tile.condition != null ? tile.condition : writtenOut(tile);
    if (wider == null) {
      split(tile);
      return Optional.empty();
    }
    return narrowAndClose(isWindow ? restricted(wider, tile.cuts) : wider, tile);
  }

  private Optional<int[]> narrowAndClose(GroundTerm given, Tile tile) {
    GroundTerm condition = given;
    CutInterval cuts = tile.cuts;
    for (boolean narrows = true; narrows && !(condition instanceof GroundTerm.Constant); ) {
      CutInterval fewer = PureEvents.narrow(condition, cuts, meter);
      narrows = fewer.width() < cuts.width() - cuts.width() / WORTH_RESTRICTING;
      cuts = narrows ? fewer : cuts;
      condition = narrows ? restricted(condition, cuts) : condition;
    }
    if (condition instanceof GroundTerm.Constant(long value)) {
      return value == 0 ? Optional.empty() : Optional.of(cuts.lower());
    } else if (tile.from < tile.to) {
      split(new Tile(new SlidingCondition(condition, cuts, meter), null, cuts, tile.from, tile.to));
      return Optional.empty();
    } else if (cuts.width() / 2 <= step.widest()) {
      try {
        return WindowCheck.trueCut(condition, cuts, meter);
      } catch (Gates.Overfull _) {
        // Its halves may fit.
      }
    }
    split(new Tile(null, condition, cuts, tile.from, tile.to));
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

  private void split(Tile tile) {
    boolean isHinted = tile.from < tile.to;
    split(
        tile,
        isHinted ? step.splits()[(tile.from + tile.to) >>> 1] : middleOfWidestProcess(tile.cuts));
  }

  private void split(Tile tile, int event) {
    int middle = (tile.from + tile.to) >>> 1;
    int next = Math.min(middle + 1, tile.to);
    tile.cuts
        .with(meter, event)
        .ifPresent(it -> open.push(new Tile(tile.sliding, tile.condition, it, next, tile.to)));
    tile.cuts
        .without(meter, event)
        .ifPresent(it -> open.push(new Tile(tile.sliding, tile.condition, it, tile.from, middle)));
  }

  private static int middleOfWidestProcess(CutInterval cuts) {
    int widest = 0;
    for (int process = 1; process < cuts.lower().length; process++) {
      widest = cuts.width(process) > cuts.width(widest) ? process : widest;
    }
    return cuts.order().first(widest) + cuts.lower()[widest] + cuts.width(widest) / 2;
  }
}

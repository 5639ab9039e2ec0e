package io.cutcheck.detect.window;

import io.cutcheck.detect.search.ledger.WireWriter;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * One turn of the solver on one window: does the function pass {@code best} at some cut of these
 * ticks? It is the unit that any thread or machine can take.
 *
 * @param effort in the solver's steps
 */
record WindowTurn(TickRange ticks, long best, long effort) {
  /** In place of the events of a window that can't be given to the solver. */
  static final int TOO_LARGE = -1;

  /**
   * What a turn has shown.
   *
   * @param bound the function is no greater anywhere in the window
   * @param better a cut at which it passes {@code best}
   * @param events the window's open events
   */
  record Outcome(long bound, Optional<BestCut> better, int events, long steps) {
    byte[] toBytes() {
      var out = new WireWriter().put(bound).put(events).put(steps);
      better.ifPresent(it -> out.put(it.cut()).put(it.value()));
      return out.toBytes();
    }

    static Outcome of(byte[] bytes) {
      ByteBuffer in = ByteBuffer.wrap(bytes);
      long bound = in.getLong();
      int events = (int) in.getLong();
      long steps = in.getLong();
      return new Outcome(
          bound,
          in.hasRemaining()
              ? Optional.of(new BestCut(WireWriter.ints(in), in.getLong()))
              : Optional.empty(),
          events,
          steps);
    }
  }

  byte[] toBytes() {
    return new WireWriter().put(ticks.first()).put(ticks.last()).put(best).put(effort).toBytes();
  }

  static WindowTurn of(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new WindowTurn(
        new TickRange((int) in.getLong(), (int) in.getLong()), in.getLong(), in.getLong());
  }
}

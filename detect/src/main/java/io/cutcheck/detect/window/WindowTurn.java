package io.cutcheck.detect.window;

import io.cutcheck.detect.search.ledger.WireWriter;
import io.cutcheck.detect.window.WindowLedger.Window;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One turn on one window: does the function pass {@code best} at some cut of it? It is the unit
 * that any thread or machine can take.
 *
 * @param growth the solver tries parts with up to so many percent of the events of one tick
 */
record WindowTurn(Window window, long best, int growth) {
  /**
   * What a turn has shown.
   *
   * @param parts take the window's place
   * @param better a cut at which the function passes {@code best}
   * @param widest the most open events of a part whose bound is the solver's
   * @param easy how many parts the solver closed in a short try
   * @param hard how many it had in vain, for they were too large
   */
  record Outcome(
      List<Window> parts, Optional<BestCut> better, int widest, int easy, int hard, long steps) {
    byte[] toBytes() {
      var out = new WireWriter().put(parts.size());
      parts.forEach(it -> it.writeTo(out));
      out.put(better.isPresent() ? 1 : 0);
      better.ifPresent(it -> out.put(it.cut()).put(it.value()));
      return out.put(widest).put(easy).put(hard).put(steps).toBytes();
    }

    static Outcome of(byte[] bytes) {
      ByteBuffer in = ByteBuffer.wrap(bytes);
      return new Outcome(
          Stream.generate(() -> Window.readFrom(in)).limit(in.getLong()).toList(),
          in.getLong() == 1
              ? Optional.of(new BestCut(WireWriter.ints(in), in.getLong()))
              : Optional.empty(),
          (int) in.getLong(),
          (int) in.getLong(),
          (int) in.getLong(),
          in.getLong());
    }
  }

  WireWriter writeTo(WireWriter out) {
    return window.writeTo(out).put(best).put(growth);
  }

  byte[] toBytes() {
    return writeTo(new WireWriter()).toBytes();
  }

  static WindowTurn readFrom(ByteBuffer in) {
    return new WindowTurn(Window.readFrom(in), in.getLong(), (int) in.getLong());
  }

  static WindowTurn of(byte[] bytes) {
    return readFrom(ByteBuffer.wrap(bytes));
  }
}

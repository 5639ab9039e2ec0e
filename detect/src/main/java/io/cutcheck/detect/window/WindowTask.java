package io.cutcheck.detect.window;

import io.cutcheck.detect.search.Workers;
import io.cutcheck.detect.search.space.Fingerprint;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;

/**
 * Takes the turns on the windows of one question. An outcome and its steps depend only on the run,
 * the question and the turn.
 */
record WindowTask(TickWindows windows, WrittenStretches written, SafePoint safePoint)
    implements Workers.Task {
  @Override
  public long fingerprint() {
    var hash = new Fingerprint().add(windows.sizes().firstEffort());
    written.all().forEach(it -> hash.add(it.ticks().last()).add(it.bound()));
    return hash.value();
  }

  @Override
  public byte[] run(byte[] unit) {
    Meter meter = Meter.of(Long.MAX_VALUE, safePoint);
    WindowTurn turn = WindowTurn.of(unit);
    if (!turn.window().isToBeSwept()) {
      return new TurnRunner(windows, written, turn, meter).run().toBytes();
    }
    TickRange ticks = turn.window().ticks();
    CaseTable cases = written.at(ticks.first()).cases();
    return new SweepRunner(windows, cases, turn, written.boxOf(ticks, meter), meter)
        .run()
        .toBytes();
  }
}

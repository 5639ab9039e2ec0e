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
    return new TurnRunner(windows, written, WindowTurn.of(unit), meter).run().toBytes();
  }
}

package io.cutcheck.verify.ground;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.limits.MeteredCache;
import io.cutcheck.verify.run.Run;
import java.util.Optional;

/** A run's values in the forms that grounding needs. Keep one for all of a run's questions. */
public final class GroundingCache {
  private final Run run;
  private final RunColumns columns;
  private final MeteredCache<String, Optional<ChangesByKey>> maps = new MeteredCache<>(4);

  public GroundingCache(RunColumns columns) {
    this.run = columns.run();
    this.columns = columns;
  }

  RunColumns shared() {
    return columns;
  }

  Optional<ChangesByKey> map(String name, Meter meter) {
    return maps.get(
        name, meter, own -> run.map(name).map(it -> new ChangesByKey(it, run.processes(), own)));
  }
}

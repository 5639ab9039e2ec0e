package io.cutcheck.verify.interval;

import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/** What one question reads of a run, copied into forms that are quick to search, when needed. */
public final class RunColumns {
  private final CaseContext context;
  private final Run run;
  private final Map<String, IntFunction<StateSeries>> series = new HashMap<>();
  private final Map<String, Optional<MapChanges>> maps = new HashMap<>();
  private final Map<MapChanges, MapIndex> indexes = new HashMap<>();

  RunColumns(CaseContext context) {
    this.context = context;
    this.run = context.run;
  }

  public IntFunction<StateSeries> variable(String name) {
    return shared("variable " + name, process -> copy(run.assignments(name, process)));
  }

  public IntFunction<StateSeries> size(String map) {
    return shared(
        "size " + map,
        process -> map(map).map(it -> copy(it.sizes(process))).orElseGet(StateSeries::new));
  }

  public IntFunction<StateSeries> labels() {
    return shared("labels", process -> byEvent(process, true));
  }

  public IntFunction<StateSeries> timestamps() {
    return shared("timestamps", process -> byEvent(process, false));
  }

  /** The same object for each call, or nothing if the map never has a key. */
  public Optional<MapChanges> map(String name) {
    return maps.computeIfAbsent(name, run::map);
  }

  MapIndex index(MapChanges map) {
    return indexes.computeIfAbsent(map, _ -> new MapIndex(context, map));
  }

  private IntFunction<StateSeries> shared(String key, IntFunction<StateSeries> make) {
    return series.computeIfAbsent(
        key,
        _ -> {
          StateSeries[] made = new StateSeries[run.processes()];
          return process -> {
            if (made[process] == null) {
              made[process] = make.apply(process);
            }
            return made[process];
          };
        });
  }

  private StateSeries copy(Run.Assignments assignments) {
    int count = assignments.size();
    var copy = new StateSeries(count + 1);
    for (int i = 0; i < count; i++) {
      copy.set(assignments.state(i), assignments.value(i));
    }
    context.charge(copy.size());
    return copy;
  }

  private StateSeries byEvent(int process, boolean labels) {
    var copy = new StateSeries(run.length(process) / 2 + 1);
    int first = context.first[process];
    for (int event = first; event < context.first[process + 1]; event++) {
      if (labels || run.hasTimestamp(event)) {
        copy.set(event - first + 1, labels ? run.label(event) : run.timestampFloor(event));
      }
    }
    context.charge(run.length(process));
    return copy;
  }
}

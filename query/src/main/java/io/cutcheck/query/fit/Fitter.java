package io.cutcheck.query.fit;

import io.cutcheck.query.Fit;
import io.cutcheck.query.Query;
import io.cutcheck.query.QueryError;
import io.cutcheck.query.UnsetType;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Fits queries to one run, scanning each of its columns once. Safe to share between threads. */
public final class Fitter {
  private final Trace trace;
  private final Ranges ranges;

  public Fitter(Trace trace) {
    this.trace = trace;
    this.ranges = new Ranges(trace);
  }

  /** {@code unset} has the types of the variables and fields that the run is allowed to lack. */
  public Fit fit(Query query, Map<String, UnsetType> unset) {
    Names names = new Names(trace, unset);
    try {
      new Types(names, query.text()).require(query.predicate(), ValueType.BOOLEAN);
      Magnitudes.requireExact(query.predicate(), names, ranges);
    } catch (QueryError e) {
      return new Fit(Optional.of(e), List.of());
    }
    return new Fit(Optional.empty(), Warnings.about(query, names, ranges));
  }
}

package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.causality.ClusterClocks;
import io.cutcheck.detect.causality.CutBounds;
import io.cutcheck.detect.causality.Reachability;
import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.trace.Trace;

/** What all the stages and nodes of one join share. */
public record JoinContext(
    EventOrder order,
    StringCodes codes,
    ColumnStore columns,
    CutBounds bounds,
    ClusterClocks clusters,
    Reachability reachability,
    StepAccount steps) {
  Trace trace() {
    return order.trace();
  }
}

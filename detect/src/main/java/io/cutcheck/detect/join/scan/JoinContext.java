package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.StringCodes;
import io.cutcheck.detect.join.column.ColumnStore;
import io.cutcheck.detect.order.ClusterClocks;
import io.cutcheck.detect.order.CutBounds;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Reachability;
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

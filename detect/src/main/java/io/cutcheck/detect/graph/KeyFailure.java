package io.cutcheck.detect.graph;

import io.cutcheck.detect.history.DeadEnd;

/** Why a key is not linearizable. */
public sealed interface KeyFailure permits Anomaly, KeyFailure.NoOrder {
  /** A search has tried all orders. */
  record NoOrder(DeadEnd deadEnd) implements KeyFailure {}
}

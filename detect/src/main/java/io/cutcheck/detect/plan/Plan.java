package io.cutcheck.detect.plan;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.EventOrder;

/** Where planning ends: with an answer, or with the one search that is left to do. */
public sealed interface Plan {
  record Decided(Decision decision) implements Plan {}

  /** {@code obstacle} says what in the query no fast method can take. */
  record NeedsSearch(EventOrder order, Formula formula, String obstacle) implements Plan {}

  /** The query's aggregates, written out for this run, would not fit in memory. */
  record TooLarge() implements Plan {}
}

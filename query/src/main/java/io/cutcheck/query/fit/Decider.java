package io.cutcheck.query.fit;

import io.cutcheck.query.Query;
import java.util.Optional;

/** The engine, as fitting sees it: it settles the warnings that a simple search gives up on. */
public interface Decider {
  /** Leaves those warnings out. */
  Decider NONE = _ -> Optional.empty();

  /** Whether a {@code possibly} that fits the run holds. Nothing, if that is too much work. */
  Optional<Boolean> holds(Query query);
}

package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.peer.LeaderRoute;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Which node leads the catalog, for the sake of its queue. One that has stopped running keeps the
 * lead for as long as the real leader's session lasts.
 */
public final class SimulatedLeadership {
  private static final Duration SESSION = Duration.ofSeconds(2);

  private final Clock clock;
  private final List<SimulatedNode> candidates = new ArrayList<>();
  private SimulatedNode leader;
  private Object term;
  private long ranAtNanos;

  public SimulatedLeadership(Clock clock) {
    this.clock = clock;
  }

  /** Makes the node a candidate. */
  public LeaderRoute routeOf(SimulatedNode node) {
    candidates.add(node);
    return new LeaderRoute() {
      @Override
      public Optional<Object> term() {
        return leader().filter(node::equals).map(_ -> term);
      }

      @Override
      public boolean isKeeper() {
        return true;
      }

      @Override
      public Optional<String> next() {
        return leader().filter(it -> !it.equals(node)).map(SimulatedNode::id);
      }
    };
  }

  /** Begins a new term at once. */
  public void elect(SimulatedNode node) {
    leader = node;
    term = new Object();
    ranAtNanos = clock.nanoTime();
  }

  public Optional<SimulatedNode> leader() {
    if (leader != null && leader.isRunning()) {
      ranAtNanos = clock.nanoTime();
    } else if (leader == null || clock.hasElapsed(SESSION, ranAtNanos)) {
      candidates.removeIf(SimulatedNode::isKilled);
      elect(candidates.stream().filter(SimulatedNode::isRunning).findFirst().orElse(null));
    }
    return Optional.ofNullable(leader);
  }
}

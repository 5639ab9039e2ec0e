package io.cutcheck.cluster.peer;

import java.util.Optional;

/** Where this node stands towards the catalog's leader. Asking costs no traffic. */
public interface LeaderRoute {
  /** While this node leads and serves: something that is the same throughout one term. */
  Optional<Object> term();

  /** The node that is one step nearer to the leader, if this one knows of any. */
  Optional<String> next();

  /** Whether that is the leader itself. */
  boolean isKeeper();
}

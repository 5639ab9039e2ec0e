package io.cutcheck.cluster.peer;

import java.util.List;

/** Who is in the cluster, as far as this node has heard. Reading it costs no traffic. */
public interface Membership {
  /** This node as it last joined. Its incarnation is 0 until it first has. */
  Member self();

  /**
   * Whether this node's ZooKeeper server leads the ensemble just now. Nothing safe depends on it.
   */
  boolean leadsEnsemble();

  /** How many of the cluster's own ZooKeeper servers are on no member. */
  default int serversDown() {
    return 0;
  }

  /** The members, sorted by id. It is the same object until they change. */
  List<Member> list();

  /** Listeners run on one thread, must not block, and hear of a burst of changes once. */
  void onChange(Runnable listener);
}

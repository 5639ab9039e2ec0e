package io.cutcheck.cluster.zookeeper;

/**
 * What a server tells another about itself.
 *
 * @param position how far its disk has come: its last synced zxid, or the start of its current
 *     epoch if that is later. This is the order in which ZooKeeper elects. 0 is a blank disk.
 * @param acceptedEpoch it has promised to follow no leader of an earlier epoch
 * @param proposed the newest ensemble that it has heard of, committed or not
 */
record ServerStatus(
    Phase phase,
    long position,
    long acceptedEpoch,
    Ensemble committed,
    Ensemble proposed,
    int znodes) {

  enum Phase {
    /** Its disk failed the checks, and counts as blank. */
    DAMAGED,
    /** It has not yet heard enough from the others. */
    WAITING,
    /** ZooKeeper runs, and is electing or catching up. */
    JOINING,
    FOLLOWING,
    LEADING
  }

  boolean blank() {
    return position == 0;
  }

  boolean running() {
    return phase.compareTo(Phase.JOINING) >= 0;
  }
}

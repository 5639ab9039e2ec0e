package io.cutcheck.cluster.zookeeper;

/**
 * What a server tells another about itself.
 *
 * @param position how far its disk has come: its last synced zxid, or the start of its current
 *     epoch if that is later. This is the order in which ZooKeeper elects. 0 is a blank disk.
 * @param acceptedEpoch it has promised to follow no leader of an earlier epoch
 * @param proposed the newest ensemble that it has heard of, committed or not
 * @param history null if the disk is damaged, or the server is of an earlier version
 * @param current whether the disk is known to be where the server's last life left it
 * @param founding whether the operator is just now saying that the cluster is new
 */
record ServerStatus(
    Phase phase,
    long position,
    long acceptedEpoch,
    Ensemble committed,
    Ensemble proposed,
    int znodes,
    ServerHistory history,
    boolean current,
    boolean founding) {

  ServerStatus(
      Phase phase,
      long position,
      long acceptedEpoch,
      Ensemble committed,
      Ensemble proposed,
      int znodes,
      ServerHistory history,
      boolean current) {
    this(phase, position, acceptedEpoch, committed, proposed, znodes, history, current, false);
  }

  /** As the earlier versions have it. */
  ServerStatus(
      Phase phase,
      long position,
      long acceptedEpoch,
      Ensemble committed,
      Ensemble proposed,
      int znodes) {
    this(phase, position, acceptedEpoch, committed, proposed, znodes, null, false);
  }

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

  static ServerStatus blank(Phase phase, Ensemble founders) {
    return new ServerStatus(phase, 0, 0, founders, founders, 0);
  }

  ServerStatus asFounding() {
    return new ServerStatus(
        phase, position, acceptedEpoch, committed, proposed, znodes, history, current, true);
  }

  /** Whether the two disks can't be states of one history. */
  boolean contradicts(ServerStatus other) {
    if (blank() || other.blank()) {
      return false;
    }
    boolean named = history != null && other.history != null;
    if (named && history.contradicts(other.history)) {
      return true;
    }
    if (named && history.sharesAMarkWith(other.history)) {
      return false;
    }
    // Disks of earlier versions have no marks, but their ensembles may give them away.
    return committed.hasOneServer() != other.committed.hasOneServer()
        || committed.addresses().stream().noneMatch(other.committed::has);
  }

  /** Whether only the other's disk has marks, so that nothing shows the two to be related. */
  boolean endsBeforeTheMarksOf(ServerStatus other) {
    return position < other.position
        && history != null
        && other.history != null
        && !other.history.marks().isEmpty()
        && !history.sharesAMarkWith(other.history);
  }

  boolean blank() {
    return position == 0;
  }

  boolean serving() {
    return phase.compareTo(Phase.FOLLOWING) >= 0;
  }

  boolean running() {
    return phase.compareTo(Phase.JOINING) >= 0;
  }
}

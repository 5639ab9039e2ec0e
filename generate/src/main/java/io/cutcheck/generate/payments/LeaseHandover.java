package io.cutcheck.generate.payments;

import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.log.SentMessage;
import io.cutcheck.generate.log.SentMessage.Kind;

/**
 * The one lease that replicas pass around, each time with a higher term. Outside {@link #expire},
 * each holding causally follows the end of the last. Its scenarios need a network with nothing in
 * flight.
 */
final class LeaseHandover {
  static final int SCENARIO_EVENTS = 5;
  private static final int TRAVELLING = -1;

  private final LogWriter logs;
  private final ClusterLayout layout;
  private int holder = ClusterLayout.LEADER;
  private int term = 1;
  private boolean released;
  private boolean sharedInOneTerm;
  private boolean sharedAcrossTerms;

  LeaseHandover(LogWriter logs, ClusterLayout layout) {
    this.logs = logs;
    this.layout = layout;
  }

  boolean isTravelling() {
    return holder == TRAVELLING;
  }

  /** Begins the event in which the holder grants the lease to a replica. */
  SentMessage grant(int to) {
    release();
    return logs.send(to, Kind.LEASE, term + 1);
  }

  /** Takes the lease in the open event. */
  void acquire(int newTerm) {
    holder = logs.process();
    term = newTerm;
    logs.set("holds_lease", true).set("term", term);
  }

  /**
   * The violation: the holder lets the lease run out, and a moment later the next replica takes it
   * on the word of its own clock. It has heard that the holder began, and only later that it ended,
   * so this pair of holdings overlaps and no other.
   */
  void expire(boolean sameTerm) {
    int old = holder;
    int next = (old + 1) % layout.replicas();
    SentMessage heartbeat = logs.begin(old).label("heartbeat").send(next, Kind.SYNC);
    logs.end();
    release().label("lease ran out").end();
    logs.begin(heartbeat).label("lease taken after a timeout");
    acquire(sameTerm ? term : term + 1);
    logs.end();
    SentMessage news = logs.begin(old).send(next, Kind.SYNC);
    logs.end();
    logs.begin(news).end();
    sharedInOneTerm = sameTerm;
    sharedAcrossTerms = !sameTerm;
  }

  /** The near miss: the same, but one chain of messages through a third node orders the two. */
  void expireAndRelay(int relay) {
    int next = (holder + 1) % layout.replicas();
    SentMessage news = release().label("lease ran out").send(relay, Kind.SYNC);
    logs.end();
    SentMessage relayed = logs.begin(news).send(next, Kind.SYNC);
    logs.end();
    logs.begin(relayed).label("lease taken after a timeout");
    acquire(term + 1);
    logs.end();
  }

  int term() {
    return term;
  }

  boolean everReleased() {
    return released;
  }

  boolean sharedInOneTerm() {
    return sharedInOneTerm;
  }

  boolean sharedAcrossTerms() {
    return sharedAcrossTerms;
  }

  private LogWriter release() {
    logs.begin(holder).set("holds_lease", false);
    holder = TRAVELLING;
    released = true;
    return logs;
  }
}

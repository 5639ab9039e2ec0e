package io.cutcheck.cluster.queue;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** A job in the leader's memory. */
final class OpenJob {
  private static final int MOST_AVOIDED = 8;

  final List<Lease> leases = new ArrayList<>(1);

  /** The machines that have lately had it in vain. */
  final SequencedSet<String> avoided = new LinkedHashSet<>();

  Ticket ticket;

  /** It is not granted before this. */
  long dueAtNanos;

  /** How often it was given back unfinished. */
  int returns;

  /** How often a later job went first, for the sake of a replica. */
  int passed;

  /** Whether a machine fell silent with it. */
  boolean inDoubt;

  /** Whether it is older than this leader's term, and no machine has had it since. */
  boolean inherited;

  OpenJob(Ticket ticket) {
    this.ticket = ticket;
  }

  void avoid(String worker) {
    avoided.addLast(worker);
    if (avoided.size() > MOST_AVOIDED) {
      avoided.removeFirst();
    }
  }
}

package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.jobs.FairLines.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeSet;

/**
 * Who works on which job, in the memory of one leader. A lease only saves effort, since a job may
 * run twice. So nothing here is stored: each call says all that its worker holds, and a new leader
 * learns the leases from those.
 *
 * <p>A silent worker's jobs wait again, in their old places. A slow worker's go to a quick one too.
 * No job is late for being long, and where all workers are slow none runs twice.
 *
 * <p>It has no clock and no I/O, and is for one thread at a time. No node uses it yet; see
 * journal/one-queue.md.
 */
final class LeaseQueue {
  /** A worker calls so often, and whenever a job has ended. */
  static final Duration CALL_EVERY = Duration.ofMillis(500);

  private static final long SILENCE_NANOS = CALL_EVERY.multipliedBy(3).toNanos();
  private static final long HEARING_NANOS = CALL_EVERY.multipliedBy(2).toNanos();
  private static final double SLOW_BELOW = 1.0 / 3;
  private static final double QUICK_FROM = 2.0 / 3;

  /**
   * @param pace the share of a core that each of its jobs has lately had, or 1 before its first
   * @param free how many more it can begin now
   */
  record Call(String worker, List<Ticket> held, double pace, int free) {}

  /**
   * @param ended those of the held jobs that are needed no more
   */
  record Grant(List<Ticket> begin, List<Ticket> ended) {}

  private record Holder(List<Ticket> jobs, boolean slow, long heardAtNanos) {}

  /** How many workers have a job, and how many of those are not slow. */
  private record Leases(int all, int sound) {}

  private final Map<Ticket, Leases> jobs = new HashMap<>();
  private final FairLines lines = new FairLines();

  /** Those that one worker has, a slow one. */
  private final NavigableSet<Ticket> lagging = new TreeSet<>();

  /** Only workers that have jobs, the longest silent first. */
  private final SequencedMap<String, Holder> holders = new LinkedHashMap<>();

  private final long startedAtNanos;

  LeaseQueue(long nowNanos) {
    startedAtNanos = nowNanos;
  }

  /** A ticket that was removed never comes again. */
  void add(Ticket job) {
    if (jobs.putIfAbsent(job, new Leases(0, 0)) == null) {
      lines.update(job, true, 0);
    }
  }

  /** For a job that is published or cancelled. */
  void remove(Ticket job) {
    if (jobs.remove(job) instanceof Leases leases) {
      lines.update(job, false, -leases.all);
      lagging.remove(job);
    }
  }

  /** It may be repeated: what a lost answer has granted, the next call gives back. */
  Grant exchange(Call call, long nowNanos) {
    release(call.worker);
    while (!holders.isEmpty()
        && nowNanos - holders.firstEntry().getValue().heardAtNanos > SILENCE_NANOS) {
      release(holders.firstEntry().getKey());
    }
    boolean slow = call.pace < SLOW_BELOW;
    var held = new ArrayList<>(call.held.stream().distinct().filter(jobs::containsKey).toList());
    held.forEach(job -> count(job, slow, 1));
    var begin = new ArrayList<Ticket>();
    // A new leader first hears what is under way.
    int free = nowNanos - startedAtNanos < HEARING_NANOS ? 0 : call.free;
    while (begin.size() < free && nextFor(call).orElse(null) instanceof Ticket job) {
      count(job, slow, 1);
      begin.add(job);
    }
    held.addAll(begin);
    if (!held.isEmpty()) {
      holders.put(call.worker, new Holder(held, slow, nowNanos));
    }
    return new Grant(begin, call.held.stream().filter(job -> !jobs.containsKey(job)).toList());
  }

  private Optional<Ticket> nextFor(Call call) {
    return call.pace >= QUICK_FROM && !lagging.isEmpty()
        ? Optional.of(lagging.first())
        : lines.next();
  }

  private void release(String worker) {
    if (holders.remove(worker) instanceof Holder holder) {
      holder.jobs.stream().filter(jobs::containsKey).forEach(job -> count(job, holder.slow, -1));
    }
  }

  private void count(Ticket job, boolean slow, int more) {
    Leases old = jobs.get(job);
    var leases = new Leases(old.all + more, old.sound + (slow ? 0 : more));
    jobs.put(job, leases);
    lines.update(job, leases.all == 0, more);
    if (leases.all == 1 && leases.sound == 0) {
      lagging.add(job);
    } else {
      lagging.remove(job);
    }
  }
}

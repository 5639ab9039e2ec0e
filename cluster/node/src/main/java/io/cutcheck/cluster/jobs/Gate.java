package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.common.Unavailable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Admission to this node's cores and memory. Large runs wait here and don't exhaust the heap.
 *
 * <p>Work gets in by priority and then by arrival. Work that waits for memory holds back all behind
 * it that needs more, so it is never starved; but never work that has its memory already, which is
 * how memory comes free, and not while only the end of a long search could make room for it.
 */
public final class Gate {
  /** Asks for all the memory that long searches have left. */
  static final long ALONE = Long.MAX_VALUE;

  /** A place in line, and then the core and memory granted. Closing gives everything back. */
  public final class Ticket implements AutoCloseable {
    private final long cost;
    private Priority priority;
    private long memory;
    private boolean hasMemory;
    private boolean hasCore;
    private boolean waiting;

    private Ticket(long memory, long cost) {
      this.memory = memory == ALONE ? ALONE : Math.min(memory, budget);
      this.cost = cost;
    }

    long memory() {
      synchronized (Gate.this) {
        return memory;
      }
    }

    /** Corrects the estimate. If that overdraws the budget, others wait until it is repaid. */
    void resize(long bytes) {
      change(() -> memory = Math.min(bytes, budget));
    }

    /** Keeps the memory while waiting for disks and peers. */
    void leaveCore() {
      change(() -> hasCore = false);
    }

    void awaitCore(Priority newPriority) throws Unavailable, InterruptedException {
      await(this, newPriority, FOREVER);
    }

    /** Makes way for ordinary work, if there is a place among the long searches. */
    boolean tryBecomeLong(long bytes) {
      synchronized (Gate.this) {
        long wanted = Math.min(bytes, memory);
        if (!hasCore || !hasPlace(Priority.LONG, wanted)) {
          return false;
        }
        memory = wanted;
        change(() -> priority = Priority.LONG);
        return true;
      }
    }

    @Override
    public void close() {
      change(() -> tickets.remove(this));
    }
  }

  /**
   * How busy the node is.
   *
   * @param backlog the ordinary work ahead of a newcomer, for each core, in MiB of trace; 0 while a
   *     core is free
   * @param idleCores cores with nothing at all to do, not even a search
   */
  public record Load(long backlog, int waiting, int running, int idleCores, long memoryFree) {}

  static final Duration FOREVER = Duration.ofDays(365);

  private final int cores;
  private final long budget;
  private final List<Ticket> tickets = new ArrayList<>();

  public Gate(int cores, long memoryBytes) {
    this.cores = cores;
    this.budget = memoryBytes;
  }

  public int cores() {
    return cores;
  }

  public long memoryBytes() {
    return budget;
  }

  /**
   * Waits for a core and the memory. More than the node has means all that it has.
   *
   * @param cost the size of the work, in MiB of trace
   */
  public Ticket enter(Priority priority, long memoryBytes, long cost, Duration limit)
      throws Unavailable, InterruptedException {
    var ticket = new Ticket(memoryBytes, cost);
    await(ticket, priority, limit);
    return ticket;
  }

  /** Runs {@code inLine} as the work takes its place: no {@link #load} comes between the two. */
  synchronized Ticket enter(
      Priority priority, long memoryBytes, long cost, Duration limit, Runnable inLine)
      throws Unavailable, InterruptedException {
    inLine.run();
    return enter(priority, memoryBytes, cost, limit);
  }

  public synchronized Load load() {
    List<Ticket> ordinary = tickets.stream().filter(t -> isOrdinary(t.priority)).toList();
    int waiting = count(t -> t.waiting);
    int running = count(t -> t.hasCore);
    boolean free = ordinary.size() < cores && ordinary.stream().noneMatch(t -> t.waiting);
    long backlog = free ? 0 : Math.ceilDiv(ordinary.stream().mapToLong(t -> t.cost).sum(), cores);
    int idle = Math.max(0, cores - tickets.size());
    return new Load(backlog, waiting, running, idle, Math.max(0, budget - memoryOf(_ -> true)));
  }

  private synchronized void await(Ticket ticket, Priority priority, Duration limit)
      throws Unavailable, InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    ticket.priority = priority;
    ticket.waiting = true;
    ticket.hasCore = false;
    tickets.remove(ticket);
    change(() -> tickets.add(ticket));
    try {
      while (ticket.waiting) {
        long left = deadline - System.nanoTime();
        if (left <= 0) {
          throw new Unavailable("this node has been too busy for " + limit.toSeconds() + " s");
        }
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException | Unavailable e) {
      ticket.close();
      throw e;
    }
  }

  private synchronized void change(Runnable change) {
    change.run();
    boolean heldBack = false;
    var line =
        tickets.stream().filter(t -> t.waiting).sorted(Comparator.comparing(t -> t.priority));
    for (Ticket ticket : line.toList()) {
      long besideSearches = budget - memoryOf(t -> t.priority == Priority.LONG);
      long wanted = ticket.memory == ALONE ? Math.max(besideSearches, 1) : ticket.memory;
      if (!hasPlace(ticket.priority, wanted)) {
        continue;
      }
      if (!ticket.hasMemory && (heldBack || wanted > budget - memoryOf(_ -> true))) {
        heldBack |= wanted <= besideSearches;
        continue;
      }
      ticket.memory = wanted;
      ticket.hasMemory = true;
      ticket.hasCore = true;
      ticket.waiting = false;
      notifyAll();
    }
  }

  private boolean hasPlace(Priority priority, long memory) {
    if (isOrdinary(priority)) {
      return count(t -> t.hasCore && isOrdinary(t.priority)) < cores;
    }
    int running = count(t -> t.hasCore && t.priority == priority);
    boolean modest = running == 0 || memoryOf(t -> t.priority == priority) + memory <= budget / 2;
    return running < cores + 1 && (priority == Priority.INTERACTIVE || modest);
  }

  private static boolean isOrdinary(Priority priority) {
    return priority == Priority.ACKNOWLEDGED || priority == Priority.ORDINARY;
  }

  private int count(Predicate<Ticket> which) {
    return (int) tickets.stream().filter(which).count();
  }

  private long memoryOf(Predicate<Ticket> which) {
    return tickets.stream().filter(t -> t.hasMemory).filter(which).mapToLong(t -> t.memory).sum();
  }
}

package io.cutcheck.trace;

import io.cutcheck.trace.primitives.PrefixSums;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * The canonical topological order: by Lamport time, which is the length of the longest causal chain
 * that ends in an event, and then by process. It keeps processes that talk to each other in step,
 * and depends on the links alone.
 *
 * <p>Times are found on demand. A process runs until it needs a message that is not yet sent; then
 * it waits on a stack while the sender runs. Needing a process that is on the stack is a cycle.
 */
public final class TopologicalSort {
  /** A longer stretch of one process in a cycle is listed by its two ends. */
  private static final int LONGEST_STRETCH = 1000;

  private static final int MOST_IN_MESSAGE = 50;

  private final Events events;
  private final Messages messages;

  /** By event, from 1; 0 until it is known. */
  private final int[] times;

  /** By receipt slot, the send event. */
  private final int[] senders;

  // By process.
  private final int[] nextEvent;
  private final int[] nextSlot;
  private final int[] clocks;
  private final boolean[] waiting;

  /** For each process on the stack, the event that it must reach. */
  private final int[] goals;

  private int depth;
  private int closingSend;
  private Sorted sorted;

  public TopologicalSort(Events events, Messages messages) {
    this.events = events;
    this.messages = messages;
    int processes = events.processCount();
    times = new int[events.count()];
    senders = messages.sendsReceived();
    nextEvent = new int[processes];
    nextSlot = new int[processes];
    clocks = new int[processes];
    waiting = new boolean[processes];
    goals = new int[processes];
    for (int process = 0; process < processes; process++) {
      nextEvent[process] = events.first(process);
      nextSlot[process] = messages.firstReceipt(nextEvent[process]);
    }
  }

  /** The event at each rank, and the rank of each event. */
  record Sorted(int[] events, int[] ranks) {}

  /** Sorts the events, or stops at a cycle. */
  public void run() {
    int latest = 0;
    for (int process = 0; process < events.processCount(); process++) {
      if (nextEvent[process] < events.first(process + 1)) {
        closingSend = reach(events.first(process + 1) - 1);
        if (closingSend >= 0) {
          return;
        }
      }
      latest = Math.max(latest, clocks[process]);
    }
    sorted = place(PrefixSums.of(countByTime(latest)));
  }

  /** What {@link #run} found. */
  public Sorted result(List<String> processNames, LineNumbers lineNumbers) throws RejectedRun {
    if (sorted == null) {
      throw new RejectedRun(List.of(cycle(closingSend, processNames, lineNumbers)));
    }
    return sorted;
  }

  /** Times the event and all before it. Returns -1, or else the send that closes a cycle. */
  private int reach(int event) {
    push(event);
    while (depth > 0) {
      int process = events.processOf(goals[depth - 1]);
      int needed = advance(process, goals[depth - 1]);
      if (needed < 0) {
        waiting[process] = false;
        depth--;
      } else if (waiting[events.processOf(needed)]) {
        return needed;
      } else {
        push(needed);
      }
    }
    return -1;
  }

  private void push(int goal) {
    goals[depth++] = goal;
    waiting[events.processOf(goal)] = true;
  }

  /** Runs the process through the goal. Returns -1, or else the send that it has to wait for. */
  private int advance(int process, int goal) {
    int clock = clocks[process];
    int slot = nextSlot[process];
    int event = nextEvent[process];
    int needed = -1;
    while (event <= goal) {
      if (slot == messages.firstReceipt(event + 1)) {
        times[event++] = ++clock;
        continue;
      }
      int send = senders[slot];
      if (times[send] == 0) {
        needed = send;
        break;
      }
      clock = Math.max(clock, times[send]);
      slot++;
    }
    clocks[process] = clock;
    nextSlot[process] = slot;
    nextEvent[process] = event;
    return needed;
  }

  private int[] countByTime(int latest) {
    int[] counts = new int[latest + 2];
    for (int time : times) {
      counts[time + 1]++;
    }
    return counts;
  }

  /** The last step of a counting sort. It reuses the array of times for the ranks. */
  private Sorted place(int[] nextRanks) {
    int[] order = new int[times.length];
    for (int event = 0; event < times.length; event++) {
      int rank = nextRanks[times[event]]++;
      order[rank] = event;
      times[event] = rank;
    }
    return new Sorted(order, times);
  }

  private Problem cycle(int closing, List<String> processNames, LineNumbers lineNumbers) {
    var cycle = new ArrayList<Problem.Event>();
    int last = events.processOf(closing);
    for (int process = -1; process != last; ) {
      process = events.processOf(goals[--depth]);
      int from = nextEvent[process];
      int to = process == last ? closing : goals[depth];
      int step =
          to - from > LONGEST_STRETCH || cycle.size() > LONGEST_STRETCH * 10
              ? Math.max(1, to - from)
              : 1;
      for (int event = from; event <= to; event += step) {
        cycle.add(
            new Problem.Event(
                processNames.get(process),
                events.numberOf(event),
                lineNumbers.of(event).file(),
                lineNumbers.of(event).line()));
      }
    }
    var path = new StringJoiner(" -> ", "these events each come before the next, in a cycle: ", "");
    for (Problem.Event event : cycle.subList(0, Math.min(cycle.size(), MOST_IN_MESSAGE))) {
      path.add(event.file() + ":" + event.line());
    }
    if (cycle.size() > MOST_IN_MESSAGE) {
      path.add("(" + (cycle.size() - MOST_IN_MESSAGE) + " more)");
    }
    Problem.Event first = cycle.getFirst();
    path.add(first.file() + ":" + first.line());
    return new Problem(
        Problem.Code.CAUSAL_CYCLE, path.toString(), first.file(), first.line(), cycle);
  }
}

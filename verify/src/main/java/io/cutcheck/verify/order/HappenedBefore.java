package io.cutcheck.verify.order;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.Ticks;
import java.util.Arrays;
import java.util.Optional;

/**
 * The order of a run's events: along each process, by messages, and by a bound on clock skew.
 *
 * <p>There is one more process than in the run. Its events are the {@link Ticks} of the skew, and
 * without a bound it has none. Every cut in this package has an entry for it.
 */
public final class HappenedBefore {
  /** Stands for the receive of a lost message: no cut has it. */
  static final int NEVER = Integer.MAX_VALUE - 1;

  final RunClocks clocks;
  private final Run run;
  private final int[] first;
  private ChainLabels tickLabels;
  private volatile Links receipts;
  private volatile Links sends;
  private volatile int[] receivedMessages;

  /** By event, the last tick that it or an earlier event of its process needs. */
  final int[] lastTickBefore;

  /** By event, the first tick that needs it or a later event of its process. */
  final int[] firstTickAfter;

  /** The events at the other ends of event e's messages are in slots first[e] to first[e + 1]. */
  record Links(int[] first, int[] events, char[] processes) {}

  HappenedBefore(RunClocks clocks, Optional<Ticks> ticks) {
    this.clocks = clocks;
    this.run = clocks.run();
    int count = ticks.map(Ticks::count).orElse(0);
    first = new int[run.processes() + 2];
    Arrays.setAll(first, p -> p <= run.processes() ? run.first(p) : run.events() + count);
    lastTickBefore = new int[count == 0 ? 0 : run.events()];
    firstTickAfter = new int[lastTickBefore.length];
    for (int process = 0; count > 0 && process < run.processes(); process++) {
      for (int event = first[process], last = 0; event < first[process + 1]; event++) {
        lastTickBefore[event] = last = Math.max(last, ticks.get().lastBefore(event));
      }
      for (int event = first[process + 1] - 1, next = count + 1; event >= first[process]; event--) {
        firstTickAfter[event] = next = Math.min(next, ticks.get().firstAfter(event));
      }
    }
  }

  public Run run() {
    return run;
  }

  public int processes() {
    return first.length - 1;
  }

  public int tickProcess() {
    return first.length - 2;
  }

  public boolean hasTicks() {
    return lastTickBefore.length > 0;
  }

  public int first(int process) {
    return first[process];
  }

  public int processOf(int event) {
    return event >= first[tickProcess()] ? tickProcess() : run.processOf(event);
  }

  /** The state that the event leads to. */
  public int number(int event) {
    return event - first[processOf(event)] + 1;
  }

  public boolean isIn(int event, int[] cut) {
    int process = processOf(event);
    return event - first[process] < cut[process];
  }

  public String describe(int event) {
    return processOf(event) == tickProcess() ? "tick " + number(event) : run.describe(event);
  }

  public boolean isEvent(int number) {
    return number >= 0 && number < first[processes()];
  }

  /** Whether the first event needs the second along one process, by one message or by a tick. */
  public boolean directlyNeeds(int event, int needed) {
    int ticks = first[tickProcess()];
    if (event >= ticks || needed >= ticks) {
      return needed < ticks
          ? firstTickAfter[needed] <= event - ticks + 1
          : event < ticks ? needed - ticks + 1 <= lastTickBefore[event] : needed <= event;
    }
    Links links = receipts();
    for (int slot = links.first[event]; slot < links.first[event + 1]; slot++) {
      if (links.events[slot] == needed) {
        return true;
      }
    }
    return needed <= event && run.processOf(event) == run.processOf(needed);
  }

  /** The last tick that must precede an event of the run, or 0. */
  public int lastTickBefore(int event) {
    return hasTicks() ? lastTickBefore[event] : 0;
  }

  /** The first tick that must follow an event of the run, or one beyond the last. */
  public int firstTickAfter(int event) {
    return hasTicks() ? firstTickAfter[event] : 1;
  }

  /** Labels against the chain of ticks, which must have some. */
  synchronized ChainLabels tickLabels(Meter meter) {
    if (tickLabels == null) {
      int[] future = firstTickAfter.clone();
      int beyond = first[processes()] - first[tickProcess()] + 1;
      Arrays.setAll(future, event -> future[event] == beyond ? ChainLabels.NEVER : future[event]);
      tickLabels = clocks.sweep().spread(lastTickBefore.clone(), future, meter);
    }
    return tickLabels;
  }

  /** From each receive to its sends. */
  Links receipts() {
    if (receipts == null) {
      int[] events = run.sendsReceived();
      char[] processes = new char[events.length];
      for (int slot = 0; slot < events.length; slot++) {
        processes[slot] = (char) run.processOf(events[slot]);
      }
      receipts = new Links(run.firstReceipts(), events, processes);
    }
    return receipts;
  }

  /** From each send to its receives. A slot is a message. */
  Links sends() {
    if (sends == null) {
      int[] firstSent = new int[run.events() + 1];
      for (int event = 0; event < firstSent.length; event++) {
        firstSent[event] = run.firstSent(event);
      }
      int[] events = new int[run.messages()];
      char[] processes = new char[events.length];
      for (int message = 0; message < events.length; message++) {
        int receive = run.receive(message);
        events[message] = receive == Run.LOST ? NEVER : receive;
        processes[message] = (char) run.destination(message);
      }
      sends = new Links(firstSent, events, processes);
    }
    return sends;
  }

  /** The messages that each event receives, in its slots of {@link #receipts}. */
  int[] receivedMessages() {
    if (receivedMessages == null) {
      int[] nextSlot = run.firstReceipts().clone();
      int[] messages = new int[run.sendsReceived().length];
      for (int message = 0, count = run.messages(); message < count; message++) {
        if (run.receive(message) != Run.LOST) {
          messages[nextSlot[run.receive(message)]++] = message;
        }
      }
      receivedMessages = messages;
    }
    return receivedMessages;
  }
}

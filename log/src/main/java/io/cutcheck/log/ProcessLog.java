package io.cutcheck.log;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The log of one process. Its events get one order, whichever threads log them. Each is in a file's
 * pages before the call returns, so killing the process loses none.
 *
 * <p>Log a change while you hold the lock that guards it, so that the log's order is the true one.
 * A value is an integer, a boolean, a string, an enum, or a map from strings or integers to one of
 * those.
 */
public final class ProcessLog implements AutoCloseable {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.:@-]{0,127}");

  private static final long PATIENCE_AT_EXIT_MILLIS = 2000;

  private final String name;
  private final Map<String, Object> initialState;
  private final LoggedState state = new LoggedState();
  private final ReceivedIds received = new ReceivedIds();
  private final AtomicLong messages = new AtomicLong();
  private final UnendedEvents unended = new UnendedEvents();
  private final Thread onExit = new Thread(this::abandonIfEventStaysUnended);
  private final LogAppender file;
  private final String idPrefix;
  private LongSupplier clock = System::currentTimeMillis;
  private long events;
  private LoggedEvent lastEvent;
  private LoggedEvent restart;

  private ProcessLog(
      Path folder,
      String name,
      Map<String, ?> initialState,
      LogEncoding encoding,
      boolean resume,
      Set<String> durable) {
    if (name == null || !NAME.matcher(name).matches()) {
      RuntimeException refusal =
          new IllegalArgumentException(
              "\"" + name + "\" is no process name: it must match " + NAME);
      UnstartedMark.leave(folder, "a misnamed log", refusal);
      throw refusal;
    }
    this.name = name;
    Path path = folder.resolve(name + encoding.orThatOf(folder, name).suffix);
    IncompleteMark.requireNone(path);
    try {
      file = new LogAppender(path, resume);
    } catch (RuntimeException | Error e) {
      UnstartedMark.leave(folder, name, e);
      throw e;
    }
    UnstartedMark.takeBack(path, name);
    try {
      this.initialState = LogValues.variables(initialState);
      long earlierEvents = file.replay(state, received);
      if (earlierEvents < 0) {
        idPrefix = name + "#";
        this.initialState.forEach(state::set);
        file.appendInit(state.takeChanges());
      } else {
        events = earlierEvents;
        idPrefix = name + "#" + (events + 1) + ".";
        event("restart").reset(durable).log();
        restart = lastEvent;
      }
    } catch (RuntimeException | Error e) {
      file.abandon(e);
      throw e;
    }
    unlessExiting(() -> Runtime.getRuntime().addShutdownHook(onExit));
  }

  /** Starts a new log in the folder of a run, with its variables' values before any event. */
  public static ProcessLog open(Path folder, String name, Map<String, ?> initialState) {
    return open(folder, name, initialState, LogEncoding.USUAL);
  }

  /** As {@link #open(Path, String, Map)}, in this encoding. */
  public static ProcessLog open(
      Path folder, String name, Map<String, ?> initialState, LogEncoding encoding) {
    return new ProcessLog(folder, name, initialState, encoding, false, Set.of());
  }

  /**
   * As {@link #open}, for a process that may have been killed and started again. If its log exists,
   * it goes on with an event labelled {@code restart}, after which the state is the one given,
   * except that the durable variables keep the values that they had.
   */
  public static ProcessLog resume(
      Path folder, String name, Map<String, ?> state, String... durableVariables) {
    return resume(folder, name, state, LogEncoding.USUAL, durableVariables);
  }

  /** The same, in this encoding if the log is new. One that exists keeps its own. */
  public static ProcessLog resume(
      Path folder,
      String name,
      Map<String, ?> state,
      LogEncoding encoding,
      String... durableVariables) {
    return new ProcessLog(
        folder, name, state, encoding, true, new HashSet<>(Arrays.asList(durableVariables)));
  }

  /** The process's name, to which others send. */
  public String name() {
    return name;
  }

  /**
   * Takes each event's {@code ts} from this clock, instead of the time of day in milliseconds.
   * Right after {@link #resume}, that holds for the restart too.
   */
  public synchronized ProcessLog useClock(LongSupplier clock) {
    this.clock = clock;
    if (restart != null && restart.equals(lastEvent)) {
      file.requireOpen();
      restart.time = clock.getAsLong();
      file.replaceOnly(restart);
      restart = null;
    }
    return this;
  }

  /** Begins an event that does several things at once. End it with {@code log} or {@code send}. */
  public PendingEvent event() {
    return event(null);
  }

  /** Begins an event with a label, which witnesses show and queries can read. */
  public PendingEvent event(String label) {
    PendingEvent event = new PendingEvent(this, label);
    unended.begin(event);
    return event;
  }

  /** Logs a variable's value, if it has changed. */
  public void set(String variable, Object value) {
    event().set(variable, value).log();
  }

  /** Logs that a message is about to be sent, and returns the id that it must carry. */
  public String send(String to) {
    return event().send(to);
  }

  /** As {@link #send(String)}, with fields that queries can read. */
  public String send(String to, Map<String, ?> fields) {
    return event().send(to, fields);
  }

  /** Logs that a message has arrived, for the first time or as a duplicate. */
  public void receive(String id) {
    event().receive(id).log();
  }

  /** Logs an event labelled {@code crash}, which resets all but the named, durable variables. */
  public void crash(String... durableVariables) {
    event("crash").reset(checked(() -> Set.of(durableVariables))).log();
  }

  /** Returns an id that no other message of the run has, for {@link PendingEvent#addSend}. */
  public String newMessageId() {
    return idPrefix + messages.incrementAndGet();
  }

  Map<String, Object> initialState() {
    return initialState;
  }

  void endRun() {
    file.endRun();
  }

  /** Checks a part of an event. The caller may swallow a refusal, and later be killed. */
  <T> T checked(Supplier<T> part) {
    try {
      return part.get();
    } catch (RuntimeException | Error e) {
      synchronized (this) {
        file.abandon(e);
      }
      throw e;
    }
  }

  synchronized void write(PendingEvent event) {
    try {
      LoggedEvent logged = new LoggedEvent();
      logged.number = events + 1;
      logged.label = event.label;
      logged.sends = event.sends;
      addReceipts(event.receipts, logged);
      event.updates.forEach(update -> update.accept(state));
      logged.changes = state.takeChanges();
      if (logged.doesNothing()) {
        file.requireOpen();
      } else {
        logged.time = clock.getAsLong();
        file.append(logged);
        lastEvent = logged;
        events++;
      }
      file.markWhile(unended.end(event));
    } catch (RuntimeException | Error e) {
      // What is remembered now differs from what is written, so later events could be wrong.
      unended.end(event);
      file.abandon(e);
      throw e;
    }
  }

  private void addReceipts(Set<String> ids, LoggedEvent event) {
    for (String id : ids) {
      if (received.add(id)) {
        event.receipts = with(event.receipts, id);
      } else {
        event.duplicates = with(event.duplicates, id);
      }
    }
  }

  private static List<String> with(List<String> ids, String id) {
    List<String> more = ids.isEmpty() ? new ArrayList<>(2) : ids;
    more.add(id);
    return more;
  }

  /**
   * Ends the log with its number of events. Logging to it afterwards fails, and its run then lacks
   * that event. The last log of a run to end writes its manifest.
   *
   * @throws IllegalStateException if an event is missing from it; it then is left unsealed
   */
  @Override
  public synchronized void close() {
    unlessExiting(() -> Runtime.getRuntime().removeShutdownHook(onExit));
    if (!unended.all().isEmpty()) {
      abandonForUnendedEvent();
    }
    file.close(events);
  }

  /** For a program that exits without closing its log. Its other threads may still be logging. */
  private void abandonIfEventStaysUnended() {
    try {
      if (!unended.awaitEnds(PATIENCE_AT_EXIT_MILLIS)) {
        abandonForUnendedEvent();
      }
    } catch (InterruptedException e) {
      abandonForUnendedEvent();
    }
    file.flush();
  }

  /** Not under this log's lock, which the thread that waits for the exit may hold. */
  private void abandonForUnendedEvent() {
    file.abandon(
        new IllegalStateException("an event was begun, but never ended with log() or send()"));
  }

  private static void unlessExiting(Runnable changeOfHooks) {
    try {
      changeOfHooks.run();
    } catch (IllegalStateException exiting) {
      // The hooks are running already.
    }
  }
}

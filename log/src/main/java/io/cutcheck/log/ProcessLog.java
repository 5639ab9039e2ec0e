package io.cutcheck.log;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The log of one process. Its events get one order, whichever threads log them. Each is handed to
 * the operating system before the call returns, so killing the process loses none.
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
  private final Set<String> received = new HashSet<>();
  private final AtomicLong messages = new AtomicLong();
  private final UnendedEvents unended = new UnendedEvents();
  private final Thread onExit = new Thread(this::abandonIfEventStaysUnended);
  private final LogAppender file;
  private final String idPrefix;
  private LongSupplier clock = System::currentTimeMillis;
  private long events;
  private Map<String, Object> lastLine;
  private Map<String, Object> restartLine;

  private ProcessLog(
      Path folder, String name, Map<String, ?> initialState, boolean resume, Set<String> durable) {
    if (name == null || !NAME.matcher(name).matches()) {
      RuntimeException refusal =
          new IllegalArgumentException(
              "\"" + name + "\" is no process name: it must match " + NAME);
      UnstartedMark.leave(folder, "a misnamed log", refusal);
      throw refusal;
    }
    this.name = name;
    Path path = folder.resolve(name + LogAppender.SUFFIX);
    IncompleteMark.requireNone(path);
    try {
      file = new LogAppender(path, resume);
    } catch (RuntimeException | Error e) {
      UnstartedMark.leave(folder, name, e);
      throw e;
    }
    UnstartedMark.takeBack(folder, name);
    try {
      this.initialState = LogValues.variables(initialState);
      long earlierEvents = LogRecovery.replay(path, state, received);
      if (earlierEvents < 0) {
        idPrefix = name + "#";
        this.initialState.forEach(state::set);
        file.append(Map.of("init", state.takeChanges()));
      } else {
        events = earlierEvents;
        idPrefix = name + "#" + (events + 1) + ".";
        event("restart").reset(durable).log();
        restartLine = lastLine;
      }
    } catch (RuntimeException | Error e) {
      file.abandon(e);
      throw e;
    }
    unlessExiting(() -> Runtime.getRuntime().addShutdownHook(onExit));
  }

  /** Starts a new log in the folder of a run, with its variables' values before any event. */
  public static ProcessLog open(Path folder, String name, Map<String, ?> initialState) {
    return new ProcessLog(folder, name, initialState, false, Set.of());
  }

  /**
   * As {@link #open}, for a process that may have been killed and started again. If its log exists,
   * it goes on with an event labelled {@code restart}, after which the state is the one given,
   * except that the durable variables keep the values that they had.
   */
  public static ProcessLog resume(
      Path folder, String name, Map<String, ?> state, String... durableVariables) {
    return new ProcessLog(
        folder, name, state, true, new HashSet<>(Arrays.asList(durableVariables)));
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
    if (restartLine != null && restartLine.equals(lastLine)) {
      file.requireOpen();
      restartLine.put("ts", clock.getAsLong());
      file.replaceLast(restartLine);
      restartLine = null;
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
      file.requireOpen();
      Map<String, Object> line = new LinkedHashMap<>();
      line.put("seq", events + 1);
      if (event.label != null) {
        line.put("label", event.label);
      }
      addReceipts(event.receipts, line);
      event.updates.forEach(update -> update.accept(state));
      Map<String, Object> changes = state.takeChanges();
      if (!changes.isEmpty()) {
        line.put("set", changes);
      }
      if (!event.sends.isEmpty()) {
        line.put("send", event.sends);
      }
      if (line.size() > 1) {
        line.put("ts", clock.getAsLong());
        file.append(line);
        lastLine = line;
        events++;
      }
      unended.end(event);
      file.markWhile(unended.anyIsLeftBehind());
    } catch (RuntimeException | Error e) {
      // What is remembered now differs from what is written, so later events could be wrong.
      unended.end(event);
      file.abandon(e);
      throw e;
    }
  }

  private void addReceipts(Set<String> ids, Map<String, Object> line) {
    List<String> first = new ArrayList<>();
    List<String> again = new ArrayList<>();
    ids.forEach(id -> (received.add(id) ? first : again).add(id));
    if (!first.isEmpty()) {
      line.put("recv", first);
    }
    if (!again.isEmpty()) {
      line.put("recv_again", again);
    }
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
    file.close(Map.of("end", events));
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

package io.cutcheck.log;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An event that is being described, by one thread. All that it does happens at once, when {@link
 * #log} or {@link #send} is called. An event that has no label and does nothing is left out.
 */
public final class PendingEvent {
  final String label;
  final Thread thread = Thread.currentThread();
  final List<Consumer<LoggedState>> updates = new ArrayList<>(2);
  List<LoggedEvent.Send> sends = List.of();
  Set<String> receipts = Set.of();

  private final ProcessLog log;
  private boolean logged;

  PendingEvent(ProcessLog log, String label) {
    this.log = log;
    this.label = label;
  }

  /** Receives the message with this id. A second delivery is logged as a duplicate. */
  public PendingEvent receive(String id) {
    requireUnlogged();
    log.checked(() -> requireId(id));
    if (receipts.isEmpty()) {
      receipts = Set.of(id);
    } else {
      receipts = receipts instanceof LinkedHashSet ? receipts : new LinkedHashSet<>(receipts);
      receipts.add(id);
    }
    return this;
  }

  /** Gives a variable a value. For a map, only the keys that differ from last time are written. */
  public PendingEvent set(String variable, Object value) {
    Object checked = log.checked(() -> LogValues.scalarOrMap(variable, value));
    return update(state -> state.set(variable, checked));
  }

  /** Sets several variables. It is fine to give the whole state each time. */
  public PendingEvent setAll(Map<String, ?> variables) {
    return log.checked(
        () -> {
          variables.forEach(this::set);
          return this;
        });
  }

  /** Adds to an integer variable, atomically. */
  public PendingEvent add(String variable, long amount) {
    return update(state -> state.add(variable, amount));
  }

  /** Sets one key of a map. */
  public PendingEvent put(String map, Object key, Object value) {
    String text = log.checked(() -> LogValues.key(map, key));
    Object checked = log.checked(() -> LogValues.scalar(map, value));
    return update(state -> state.put(map, text, checked));
  }

  /** Removes one key of a map. */
  public PendingEvent remove(String map, Object key) {
    String text = log.checked(() -> LogValues.key(map, key));
    return update(state -> state.put(map, text, null));
  }

  /** Puts every variable but those named back to its initial value, or to zero if it had none. */
  public PendingEvent reset(Set<String> keptVariables) {
    Set<String> kept = log.checked(() -> Set.copyOf(keptVariables));
    return update(state -> state.reset(log.initialState(), kept));
  }

  /**
   * Adds a message without ending the event. Use it to send several at once, with ids from {@link
   * ProcessLog#newMessageId}, or where your protocol has ids that are unique in the run.
   */
  public PendingEvent addSend(String id, String to, Map<String, ?> fields) {
    requireUnlogged();
    LoggedEvent.Send send = log.checked(() -> message(id, to, fields));
    sends = sends.isEmpty() ? new ArrayList<>(2) : sends;
    sends.add(send);
    return this;
  }

  private LoggedEvent.Send message(String id, String to, Map<String, ?> fields) {
    List<Object> data = new ArrayList<>(2 * fields.size());
    fields.forEach(
        (field, value) -> {
          data.add(field);
          data.add(LogValues.scalar(field, value));
        });
    return new LoggedEvent.Send(requireId(id), (String) LogValues.scalar("to", to), data.toArray());
  }

  /** Logs the event with a message that is about to be sent, and returns the id it must carry. */
  public String send(String to) {
    return send(to, Map.of());
  }

  /** As {@link #send(String)}, with fields that queries can read. */
  public String send(String to, Map<String, ?> fields) {
    String id = log.newMessageId();
    addSend(id, to, fields).log();
    return id;
  }

  /** Logs the event. */
  public void log() {
    requireUnlogged();
    logged = true;
    log.write(this);
  }

  private PendingEvent update(Consumer<LoggedState> update) {
    requireUnlogged();
    updates.add(update);
    return this;
  }

  private String requireId(String id) {
    if (id == null || id.isEmpty()) {
      throw new IllegalArgumentException(log.name() + ": a message has no id");
    }
    return id;
  }

  private void requireUnlogged() {
    if (logged) {
      // The caller meant another event, which the log now lacks.
      log.checked(
          () -> {
            throw new IllegalStateException(log.name() + ": this event has been logged already");
          });
    }
  }
}

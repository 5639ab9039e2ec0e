package io.cutcheck.cluster.common;

import io.cutcheck.log.LogEncoding;
import io.cutcheck.log.PendingEvent;
import io.cutcheck.log.ProcessLog;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the steps of this node's protocol as a cutcheck log, so that cutcheck can check its own
 * cluster; {@code audit/protocol.toml} has the queries. It does nothing until {@link #start} is
 * called. Like a logger it is static, and a failure to write never affects the node.
 *
 * <p>Every variable is a map that records history, so all of them outlast a restart. The only
 * messages are replicas' confirmations, since that is the only order that the promises rest on.
 */
public final class ProtocolLog {
  private static final Logger LOG = LoggerFactory.getLogger(ProtocolLog.class);
  private static final int HASH_DIGITS = 12;

  private static final String SYNCED = "synced";
  private static final String COPY = "copy";
  private static final String ACKNOWLEDGED = "acknowledged";
  private static final String NEEDED = "needed";
  private static final String RELEASED = "released";
  private static final String VERDICT = "verdict";
  private static final String SEARCHED_FROM = "searched_from";
  private static final String CONTINUES_AT = "continues_at";
  private static final String EXHAUSTED = "exhausted";

  private static volatile ProcessLog log;

  private ProtocolLog() {}

  /** Starts this node's log in the folder, or goes on with the one that is there. */
  public static void start(Path folder, String node) {
    String[] history = {
      SYNCED, COPY, ACKNOWLEDGED, NEEDED, RELEASED, VERDICT, SEARCHED_FROM, CONTINUES_AT, EXHAUSTED
    };
    try {
      log = ProcessLog.resume(folder, node, Map.of(), LogEncoding.JSON_LINES, history);
    } catch (IllegalStateException e) {
      LOG.error("the protocol log can't go on", e);
    }
  }

  /** The name to which a replica addresses its confirmation, or null if there is no log. */
  public static String address() {
    ProcessLog current = log;
    return current == null ? null : current.name();
  }

  /** The file and its folders have been synced to this node's disk. */
  public static void synced(String run, Blob file) {
    write(event -> event.put(SYNCED, key(run, file), true).put(COPY, key(run, file), true));
  }

  /** The file has been seen on this node's disk. */
  public static void found(String run, Blob file) {
    write(event -> event.put(COPY, key(run, file), true));
  }

  /** Garbage collection has removed the file from this node's disk. */
  public static void removed(String run, Blob file) {
    write(event -> event.remove(COPY, key(run, file)));
  }

  /** Logs a confirmation to another node's {@link #address}, and returns its id, or null. */
  public static String sendConfirmation(String to) {
    ProcessLog current = log;
    if (current == null || to == null) {
      return null;
    }
    String id = current.newMessageId();
    return write(event -> event.addSend(id, to, Map.of())) ? id : null;
  }

  /** From now on this node relies on the confirmation with this id, which may be null. */
  public static void receiveConfirmation(String id) {
    if (id != null) {
      write(event -> event.receive(id));
    }
  }

  /** An upload is about to be acknowledged. */
  public static void acknowledged(String run, Blob trace) {
    write(
        event -> event.put(ACKNOWLEDGED, key(run, trace), true).put(NEEDED, key(run, trace), run));
  }

  /** The catalog names the file as a final report. */
  public static void needed(String run, Blob report) {
    write(event -> event.put(NEEDED, key(run, report), run));
  }

  /** The run's files may lawfully go: a block has deleted it. */
  public static void released(String run) {
    write(event -> event.put(RELEASED, run, true));
  }

  /** The catalog has taken this answer as the final verdict on a question. */
  public static void verdict(String question, String answer) {
    write(event -> event.put(VERDICT, question, answer));
  }

  /** A unit of the search has found no witness from one position up to another. */
  public static void searched(String search, String from, String to) {
    write(
        event ->
            event
                .put(SEARCHED_FROM, search + "@" + from, true)
                .put(CONTINUES_AT, search + "@" + to, search));
  }

  /** The search has concluded that there is no witness from the first position to the last. */
  public static void exhausted(String search, String first, String last) {
    write(
        event ->
            event
                .put(EXHAUSTED, search, true)
                .put(CONTINUES_AT, search + "@" + first, search)
                .put(SEARCHED_FROM, search + "@" + last, true));
  }

  private static String key(String run, Blob file) {
    return run + "/" + file.hash().substring(0, HASH_DIGITS);
  }

  private static boolean write(Consumer<PendingEvent> description) {
    ProcessLog current = log;
    if (current == null) {
      return false;
    }
    try {
      PendingEvent event = current.event();
      description.accept(event);
      event.log();
      return true;
    } catch (RuntimeException e) {
      log = null;
      LOG.error("the protocol log is incomplete from here on", e);
      return false;
    }
  }
}

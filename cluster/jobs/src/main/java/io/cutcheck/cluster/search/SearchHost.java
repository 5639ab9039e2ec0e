package io.cutcheck.cluster.search;

import io.cutcheck.cluster.catalog.check.CheckId;
import java.io.IOException;

/**
 * The node at which the units of a search are handed out. The search's owner and its helpers both
 * call it, so neither needs a port of its own.
 */
public interface SearchHost {
  /** What a {@link Message} asks. */
  enum Kind {
    /** From the owner, again and again: it has this search. */
    OPEN,
    /** From the owner: have this unit run, and answer with its outcome. */
    RUN,
    /** From the owner. */
    CLOSE,
    /** From a helper: what is the search? */
    JOIN,
    /** From a helper: here is the last unit's outcome, if any. Give me another. */
    NEXT
  }

  /**
   * @param helper tells apart the helpers
   * @param bytes a unit or an outcome, {@link Checksummed}; or null
   */
  record Message(
      Kind kind,
      String search,
      CheckId job,
      SearchInvitation invitation,
      long helper,
      int cores,
      long unit,
      byte[] bytes) {
    static Message of(Kind kind, String search, CheckId job) {
      return new Message(kind, search, job, null, 0, 0, 0, null);
    }
  }

  /**
   * @param host the node's id, or null if it has no such search
   * @param cores those of all its helpers
   * @param bytes as in the message
   */
  record Reply(
      String host, SearchInvitation invitation, int helpers, int cores, long unit, byte[] bytes) {
    static final Reply OVER = new Reply(null, null, 0, 0, 0, null);
  }

  Reply send(Message message) throws IOException, InterruptedException;
}

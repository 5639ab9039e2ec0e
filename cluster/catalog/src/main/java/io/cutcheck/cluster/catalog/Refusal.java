package io.cutcheck.cluster.catalog;

import io.cutcheck.cluster.common.Unavailable;

/**
 * Why a request changed nothing, and may work if it is made anew. Callers get it as the cause of an
 * {@link Unavailable}. What is so for good, such as a name that is taken, is an answer instead.
 */
public final class Refusal extends RuntimeException {
  /** What has to change before the request can work. */
  public enum Kind {
    /** It could undo a later call. Only its client can say whether it still means it. */
    LATE,
    /** It does more than add, and may be late. Its client must say when it sends it. */
    UNDATED,
    /** It names a file whose stamp is below the fence. The writer stores that again. */
    STALE_FILE,
    /** Other work is in the way, or a limit is reached. */
    BUSY,
    /** The request failed, which is a bug. */
    FAILED
  }

  private final Kind kind;

  public Refusal(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public static Refusal busy(String message) {
    return new Refusal(Kind.BUSY, message);
  }

  public Kind kind() {
    return kind;
  }

  public Unavailable toUnavailable() {
    return new Unavailable(getMessage(), this);
  }

  /** Whether a call to the catalog failed by a refusal of this kind. */
  public static boolean is(Kind kind, Throwable failure) {
    return failure.getCause() instanceof Refusal refusal && refusal.kind == kind;
  }
}

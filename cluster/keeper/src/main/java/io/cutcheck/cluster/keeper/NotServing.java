package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.Diverged;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.head.HistoryRollback;
import java.io.IOException;
import java.util.Objects;

/** An answer that says why a keeper can't do this. Its message is for the operator. */
public final class NotServing extends IOException {
  /** Only an operator can change any but the first two, so that waiting is of no use. */
  public enum Kind {
    FOR_NOW,
    /** The leader can't start, since a part of the archive is away, or perhaps gone. */
    WITHOUT_ARCHIVE,
    REFUSED,
    /** All nodes are blank, and nobody has said that the cluster is new. */
    NOT_FOUNDED,
    /** The cluster has stopped. */
    STOPPED,
    /** It has stopped because a rebuild has taken its bucket. */
    DISPLACED
  }

  public static final String INIT_ADVICE =
      "Only if this cluster is new, run `cutcheck cluster init --server URL`. If it has had data,"
          + " start the nodes that still have it, or rebuild it from a backup";

  private final Kind kind;

  public NotServing(Kind kind, String why) {
    super(why);
    this.kind = kind;
  }

  public static NotServing forNow(String why) {
    return new NotServing(Kind.FOR_NOW, why);
  }

  public static NotServing refused(String why) {
    return new NotServing(Kind.REFUSED, why);
  }

  public static NotServing notFounded() {
    return new NotServing(Kind.NOT_FOUNDED, Unavailable.NOT_FOUNDED + ". " + INIT_ADVICE);
  }

  public static NotServing of(Exception cause) {
    return cause instanceof NotServing refusal
        ? refusal
        : forNow(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  /** For a {@link HistoryRollback}, or what the archive has found. */
  public static NotServing stoppedBy(IOException evidence) {
    String why = evidence.getMessage();
    return switch (evidence instanceof Diverged found ? found.kind() : Diverged.Kind.OTHER_BLOCK) {
      case OTHER_BLOCK ->
          new NotServing(
              Kind.STOPPED,
              "the cluster has stopped, because its catalog has gone back: %s. Start all nodes that are left, and run `cutcheck cluster rebuild`"
                  .formatted(why));
      case LATER_GENERATION ->
          new NotServing(
              Kind.DISPLACED,
              "a rebuild has taken over this cluster's bucket: %s. If another cluster made it, shut this one down. If it was this cluster's own, its keepers have gone back since; run `cutcheck cluster rebuild`"
                  .formatted(why));
      case STILL_WRITTEN ->
          new NotServing(
              Kind.STOPPED,
              why + ". Give this cluster another --store, or stop that one and rebuild");
    };
  }

  public static NotServing tooOld(int clusterLevel, int ownLevel) {
    return refused(
        "the catalog has format level %d, and this version reads only up to %d. Run the newer version here"
            .formatted(clusterLevel, ownLevel));
  }

  public Kind kind() {
    return kind;
  }

  public boolean isLasting() {
    return kind != Kind.FOR_NOW && kind != Kind.WITHOUT_ARCHIVE;
  }
}

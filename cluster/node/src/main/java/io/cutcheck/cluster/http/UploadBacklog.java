package io.cutcheck.cluster.http;

import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.Pack;
import java.time.Duration;

/**
 * How long an upload that came now would wait on this node. Once its bytes are here it can't move,
 * so a client asks first, and is sent to another node if this one is behind.
 */
public final class UploadBacklog {
  /** The parameter of {@code GET /v1/cluster/position} with the seconds that an upload can wait. */
  private static final String WITHIN = "upload_within";

  /** A length is only the client's word until the bytes are here. */
  private static final long MOST_BYTES_ANNOUNCED = 128 << 20;

  /** The weight of the earlier uploads in the pace, at each new one. */
  private static final double MEMORY = 0.75;

  private final Clock clock;
  private long openBytes;
  private int storing;

  /** Since then some upload has been waiting to be stored, and none has been. */
  private long stalledSinceNanos;

  private long lastLargeEndNanos;

  // Until it is measured, the pace is 30 MB a second.
  private double recentBytes = 3e7;
  private double recentNanos = 1e9;

  public UploadBacklog(Clock clock) {
    this.clock = clock;
    lastLargeEndNanos = clock.nanoTime();
  }

  /** One upload's place in the backlog. */
  final class Place implements AutoCloseable {
    private final long bytes;
    private Long receivedAtNanos;
    private boolean closed;

    private Place(long bytes) {
      this.bytes = bytes;
    }

    /** From now on its time is this node's, and not its client's. */
    void received() {
      synchronized (UploadBacklog.this) {
        receivedAtNanos = clock.nanoTime();
        stalledSinceNanos = storing++ == 0 ? receivedAtNanos : stalledSinceNanos;
      }
    }

    @Override
    public void close() {
      leave();
    }

    void leave() {
      synchronized (UploadBacklog.this) {
        if (!closed) {
          closed = true;
          openBytes -= bytes;
          if (receivedAtNanos != null) {
            ended(bytes, receivedAtNanos);
          }
        }
      }
    }
  }

  /** A small upload shares its files and commands with others, so its bytes tell nothing. */
  synchronized Place enter(long announcedBytes) {
    long bytes = isLarge(announcedBytes) ? Math.min(announcedBytes, MOST_BYTES_ANNOUNCED) : 0;
    openBytes += bytes;
    return new Place(bytes);
  }

  static boolean isLarge(long tarBytes) {
    return tarBytes > Pack.MOST_BYTES_A_PART;
  }

  private void ended(long bytes, long receivedAtNanos) {
    long now = clock.nanoTime();
    storing--;
    stalledSinceNanos = now;
    if (bytes > 0) {
      recentBytes = MEMORY * recentBytes + bytes;
      recentNanos = MEMORY * recentNanos + Math.min(now - lastLargeEndNanos, now - receivedAtNanos);
      lastLargeEndNanos = now;
    }
  }

  synchronized Duration expectedWait() {
    long stalled = storing == 0 ? 0 : clock.nanoTime() - stalledSinceNanos;
    return Duration.ofNanos(Math.max(stalled, (long) (openBytes * recentNanos / recentBytes)));
  }

  /** Fails if the call asks on behalf of an upload that can't wait as long as it would have to. */
  void requireRoom(HttpCall call) throws Unavailable {
    if (call.parameter(WITHIN).orElse(null) instanceof String seconds) {
      if (!seconds.matches("\\d{1,6}")) {
        throw new HttpProblem(400, WITHIN + " must be a whole number of seconds");
      }
      Duration wait = expectedWait();
      if (wait.toSeconds() >= Long.parseLong(seconds)) {
        call.header(ApiHeaders.UPLOAD_WAIT, Long.toString(wait.toSeconds()));
        throw new Unavailable("an upload would wait here for about " + wait.toSeconds() + " s");
      }
    }
  }
}

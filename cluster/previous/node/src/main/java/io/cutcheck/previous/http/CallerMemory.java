package io.cutcheck.previous.http;

import io.cutcheck.cluster.common.Unavailable;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that the bodies and answers of one kind of caller may hold between them. A slow client
 * holds its own for as long as it likes.
 */
final class CallerMemory {
  /** So much of each call is not counted, so that large ones can't shut out small ones. */
  private static final int FREE_BYTES = 16 << 10;

  /** A body or an answer is also held as text, and as what that stands for. */
  private static final int COPIES = 3;

  private final long mostBytes;
  private final AtomicLong used = new AtomicLong();

  CallerMemory(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  Share share() {
    return new Share();
  }

  /** What one call holds, until it is closed. */
  final class Share implements AutoCloseable {
    private long held;

    /** The last that is let in may pass the limit, so that no answer is too large for ever. */
    void take(long bytes) throws Unavailable {
      long more = counted(held + bytes) - counted(held);
      if (more > 0 && used.getAndAdd(more) - counted(held) >= mostBytes) {
        used.addAndGet(-more);
        throw new Unavailable("this node has too many large bodies and answers under way");
      }
      held += bytes;
    }

    void giveBack(long bytes) {
      used.addAndGet(counted(held - bytes) - counted(held));
      held -= bytes;
    }

    @Override
    public void close() {
      giveBack(held);
    }

    private static long counted(long bytes) {
      return COPIES * Math.max(0, bytes - FREE_BYTES);
    }
  }
}

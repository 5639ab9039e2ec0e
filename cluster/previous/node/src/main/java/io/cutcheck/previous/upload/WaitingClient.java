package io.cutcheck.previous.upload;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.scheduling.Permit;
import io.cutcheck.previous.scheduling.WorkerThread;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/**
 * Whoever waits for the upload that this thread is handling: a client, or the peer that passed it
 * on. Once that has gone, all waiting and computing for the upload ends.
 */
final class WaitingClient {
  private static final ScopedValue<BooleanSupplier> HAS_GONE = ScopedValue.newInstance();
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(90);
  private static final Duration POLL = Duration.ofMillis(200);

  /** All that is done for one upload. */
  interface Handling {
    UploadReceipt handle() throws IOException, InterruptedException;
  }

  /** Fails if the wait is to end. */
  interface Condition {
    void require() throws Unavailable;
  }

  private WaitingClient() {}

  static UploadReceipt serve(BooleanSupplier hasGone, Handling handling)
      throws IOException, InterruptedException {
    try {
      return ScopedValue.where(HAS_GONE, hasGone).call(handling::handle);
    } catch (IOException | InterruptedException | RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  static void require() throws Unavailable {
    if (hasGone()) {
      throw new Unavailable("the client has gone");
    }
  }

  static void awaitAdmission(Permit permit, Condition toGoOn)
      throws Unavailable, InterruptedException {
    for (long polls = LONGEST_WAIT.dividedBy(POLL); !permit.awaitAdmission(POLL); polls--) {
      toGoOn.require();
      require();
      if (polls <= 1) {
        throw new Unavailable("this node has been too busy for " + LONGEST_WAIT.toSeconds() + " s");
      }
    }
  }

  /** Waits for the permit's admission, and then for the work. */
  static <T> T compute(Permit permit, Callable<T> work) throws IOException, InterruptedException {
    awaitAdmission(permit, () -> {});
    try {
      return WorkerThread.call(permit, WaitingClient::hasGone, work);
    } catch (CancellationException e) {
      require();
      throw e;
    }
  }

  private static boolean hasGone() {
    return HAS_GONE.isBound() && HAS_GONE.get().getAsBoolean();
  }
}

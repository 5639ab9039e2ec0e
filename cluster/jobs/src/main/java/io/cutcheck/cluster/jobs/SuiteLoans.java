package io.cutcheck.cluster.jobs;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * The parsed suites that one reader's call has been given. It may keep them while it waits, when
 * the cache has long dropped them, so they count until the call ends.
 */
public final class SuiteLoans {
  static final ScopedValue<SuiteLoans> CURRENT = ScopedValue.newInstance();

  /** All that is done for one call. */
  public interface Call {
    void run() throws IOException, InterruptedException;
  }

  private final Map<Object, Runnable> givingBack = new HashMap<>();

  private SuiteLoans() {}

  public static void during(Call call) throws IOException, InterruptedException {
    var loans = new SuiteLoans();
    try {
      ScopedValue.where(CURRENT, loans)
          .call(
              () -> {
                call.run();
                return null;
              });
    } catch (IOException | InterruptedException | RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    } finally {
      loans.givingBack.values().forEach(Runnable::run);
    }
  }

  /** False if the call has that suite already. */
  boolean add(Object suite, Runnable giveBack) {
    return givingBack.putIfAbsent(suite, giveBack) == null;
  }
}

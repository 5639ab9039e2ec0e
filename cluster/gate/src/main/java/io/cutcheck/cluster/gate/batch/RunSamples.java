package io.cutcheck.cluster.gate.batch;

import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.NightFailures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a night keeps of its failed runs, to know them if they come again in another batch. Each
 * fingerprint keeps its runs with the least hashes, so any part of the night that has one of those
 * keeps it too (Broder's min-wise sampling).
 */
public final class RunSamples {
  /** For a run that has not failed, or that a node of 4.0 has read. */
  static final int UNKNOWN = 0;

  public static final int MOST_OF_A_FINGERPRINT = 64;
  private static final int MOST_OF_A_NIGHT = 256;

  private RunSamples() {}

  /** Of a run's logs and its name, without any {@code @BATCH}. */
  static int hashOf(String run, long logs) {
    return 31 * Long.hashCode(logs) + run.split("@", 2)[0].hashCode();
  }

  /** The hashes are in the order in which the runs were added. */
  static Map<Fingerprint, List<Integer>> of(NightFailures failures, List<Integer> hashes) {
    List<Fingerprint> prints = failures.fingerprints();
    var samples = new HashMap<Fingerprint, List<Integer>>();
    for (Fingerprint print : prints) {
      samples.put(
          print,
          failures.runsOf(List.of(print)).stream()
              .map(hashes::get)
              .filter(hash -> hash != UNKNOWN)
              .sorted()
              .limit(Math.clamp(MOST_OF_A_NIGHT / prints.size(), 1, MOST_OF_A_FINGERPRINT))
              .boxed()
              .toList());
    }
    return samples;
  }
}

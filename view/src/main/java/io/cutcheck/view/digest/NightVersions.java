package io.cutcheck.view.digest;

import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.NightFailures;
import io.cutcheck.view.issues.NightFailures.Failure;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Joins the failures that a night's runs have under several versions of one suite. Each run counts
 * once, and so does a failure that several versions find in it.
 */
public final class NightVersions {
  /** By version and run. */
  private final Map<String, Map<String, List<Failure>>> failures = new LinkedHashMap<>();

  /** The preferred versions come first. */
  public void add(String suite, DigestAccumulator counted) {
    failures.put(suite, counted.failuresByRun());
  }

  public NightFailures join(String batch) {
    Set<String> runs = new LinkedHashSet<>();
    failures.values().forEach(byRun -> runs.addAll(byRun.keySet()));
    var night = new NightFailures(batch, failures.keySet().stream().findFirst().orElse(""));
    for (String run : runs) {
      Map<Fingerprint, Failure> found = new LinkedHashMap<>();
      Map<Fingerprint, String> versions = new LinkedHashMap<>();
      failures.forEach(
          (version, byRun) -> {
            for (Failure failure : byRun.getOrDefault(run, List.of())) {
              found.putIfAbsent(failure.fingerprint(), failure);
              versions.putIfAbsent(failure.fingerprint(), version);
            }
          });
      night.add(run, List.copyOf(found.values()), versions);
    }
    return night;
  }
}

package io.cutcheck.view.digest;

import io.cutcheck.view.issues.Fingerprint;
import io.cutcheck.view.issues.NightFailures;
import io.cutcheck.view.issues.NightFailures.Failure;
import java.util.ArrayList;
import java.util.HashSet;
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
  /** Which count, where several of a run's versions have a question of one name. */
  public enum Wordings {
    /** For a list, from which no failure may be missing. */
    ALL,
    /** For telling what is new: an experiment's failure must not make the real one old. */
    PREFERRED
  }

  /**
   * What one version found.
   *
   * @param open the questions that one of its runs has not decided
   * @param failures for each of its runs
   */
  record Part(
      String suite, Set<String> asked, Set<String> open, Map<String, List<Failure>> failures) {}

  private final List<Part> parts = new ArrayList<>();

  /** The preferred versions come first. */
  public void add(String suite, DigestAccumulator counted) {
    parts.add(counted.part(suite));
  }

  public NightFailures join(String batch, Wordings wordings) {
    Set<String> asked = new HashSet<>();
    Set<String> runs = new LinkedHashSet<>();
    for (Part part : parts) {
      asked.addAll(part.asked());
      runs.addAll(part.failures().keySet());
    }

    var night = new NightFailures(batch, parts.isEmpty() ? "" : parts.getFirst().suite(), asked);
    parts.forEach(part -> part.open().forEach(night::addOpen));
    for (String run : runs) {
      Set<String> unasked = new HashSet<>(asked);
      Map<Fingerprint, Failure> found = new LinkedHashMap<>();
      Map<Fingerprint, String> versions = new LinkedHashMap<>();
      for (Part part : parts) {
        if (part.failures().containsKey(run)) {
          for (Failure failure : part.failures().get(run)) {
            if (wordings == Wordings.ALL || unasked.contains(failure.fingerprint().question())) {
              found.putIfAbsent(failure.fingerprint(), failure);
              versions.putIfAbsent(failure.fingerprint(), part.suite());
            }
          }
          unasked.removeAll(part.asked());
        }
      }
      night.add(run, List.copyOf(found.values()), versions);
      unasked.forEach(night::addOpen);
    }
    return night;
  }
}

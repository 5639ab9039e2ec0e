package io.cutcheck.previous.reports;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.previous.catalog.BatchTable.Batch;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.SuiteVersion;
import io.cutcheck.previous.jobs.SuiteVersionTable;
import io.cutcheck.previous.reports.BatchHistory.NightVersion;
import io.cutcheck.view.digest.NightVersions.Wordings;
import io.cutcheck.view.issues.IssueTracker;
import io.cutcheck.view.issues.KnownIssue;
import io.cutcheck.view.issues.NightFailures;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives a suite's issues, from the batches that were checked against any version of it and from
 * what the catalog has stored of them. The caller has caught up with the catalog.
 */
public record IssueService(
    Catalog catalog,
    BatchHistory history,
    SuiteVersionTable versions,
    SuiteSource suites,
    Clock clock) {
  private static final int MOST_NIGHTS = 200;

  /** A mute and a merge are entries of their own, so that neither can undo the other. */
  private static final String MUTE = ".mute";

  private static final String MERGE = ".merge";

  /** Finds the version with this name in the catalog. */
  public interface SuiteSource {
    NamedSuite storedSuite(String name) throws Unavailable;
  }

  /**
   * The failures of those of these batches that were checked against the suite, the oldest first.
   *
   * @param patience for how long to open reports, for all batches together
   */
  public List<NightFailures> nights(
      List<Batch> newestFirst, String suite, Wordings wordings, Duration patience)
      throws Unavailable, InterruptedException {
    long start = clock.nanoTime();
    var nights = new ArrayList<NightFailures>();
    Stream<String> others =
        versions.candidates(bareName(suite)).stream().map(SuiteVersion::storedName);
    List<String> preferredFirst = Stream.concat(Stream.of(suite), others).distinct().toList();
    for (Batch batch : newestFirst) {
      if (nights.size() == MOST_NIGHTS) {
        break;
      }
      // One that is being deleted counts as gone: what is left of it never was a night.
      long lastDeletion = catalog.batchDeletions().lastStep(batch.name());
      Optional<NightFailures> night =
          night(batch, preferredFirst, wordings, () -> patience.minus(clock.since(start)));
      if (night.isPresent()
          && catalog.batchDeletions().read(batch.name()).isEmpty()
          && catalog.batchDeletions().lastStep(batch.name()) <= lastDeletion) {
        nights.addFirst(night.get());
      }
    }
    return nights;
  }

  /**
   * To tell what is new, the runs' other checks matter only if the versions that the batch has
   * bound leave some out, or have failed a question that tonight's words otherwise. To overlook one
   * can then only make more failures new.
   */
  private Optional<NightFailures> night(
      Batch batch, List<String> preferredFirst, Wordings wordings, Supplier<Duration> patience)
      throws Unavailable, InterruptedException {
    var asked = new BatchSuites(catalog);
    Map<String, Long> bound = asked.bound(batch.name(), preferredFirst);
    List<String> first = preferredFirst.stream().filter(bound::containsKey).toList();
    if (wordings.areAll()) {
      List<String> all = asked.ofNight(batch.name(), preferredFirst);
      return failures(batch, all, bound, wordings, patience.get());
    }
    Optional<NightFailures> night = failures(batch, first, bound, wordings, patience.get());
    if (night.filter(it -> it.runs() >= batch.runs() && !it.hasOtherWordings()).isPresent()) {
      return night;
    }
    List<String> all = asked.ofNight(batch.name(), preferredFirst);
    return all.equals(first) ? night : failures(batch, all, bound, wordings, patience.get());
  }

  private Optional<NightFailures> failures(
      Batch batch,
      List<String> stored,
      Map<String, Long> bound,
      Wordings wordings,
      Duration patience)
      throws Unavailable, InterruptedException {
    var asked = new ArrayList<NightVersion>();
    for (String name : stored) {
      boolean whole =
          bound.containsKey(name) && !catalog.bindings().wasAskedInPart(batch.name(), name);
      asked.add(
          new NightVersion(
              name,
              versions.displayName(name),
              whole ? bound.get(name) : 0,
              catalog.bindings().askedOfAllAt(batch.name(), name)));
    }
    return asked.isEmpty()
        ? Optional.empty()
        : Optional.of(history.failures(batch, asked, suites, wordings, patience))
            .filter(night -> night.runs() > 0);
  }

  public IssueTracker track(String suite, List<NightFailures> nights) throws Unavailable {
    Map<String, KnownIssue> known = new LinkedHashMap<>();
    var mergedEarlier = new HashSet<String>();
    Optional<Batch> last =
        nights.isEmpty() ? Optional.empty() : catalog.batches().read(nights.getLast().batch());
    long began = last.map(batch -> Instant.parse(batch.created()).toEpochMilli()).orElse(0L);
    for (var entry : catalog.issues().of(bareName(suite)).entrySet()) {
      KnownIssue issue =
          CatalogJson.MAPPER.convertValue(entry.getValue().issue(), KnownIssue.class);
      if (entry.getKey().endsWith(MERGE)
          && issue.mergedInto() != null
          && entry.getValue().changed() < began) {
        mergedEarlier.addAll(List.of(issue.id(), issue.mergedInto()));
      }
      // Each entry is a whole issue, but counts only for its own part.
      KnownIssue rest =
          known.getOrDefault(issue.id(), issue.withMuted(false, null).withMergedInto(null, null));
      known.put(
          issue.id(),
          entry.getKey().endsWith(MUTE)
              ? rest.withMuted(issue.muted(), issue.muteNote())
              : entry.getKey().endsWith(MERGE)
                  ? rest.withMergedInto(issue.mergedInto(), issue.mergeNote())
                  : rest);
    }
    return new IssueTracker(List.copyOf(known.values()), nights, mergedEarlier);
  }

  /**
   * As {@link #track}, for nights that leave out none before their last. It stores the issues that
   * they have founded, which then keep their ids whatever becomes of those nights.
   */
  public IssueTracker trackAndStore(String suite, List<NightFailures> nights) throws Unavailable {
    IssueTracker tracker = track(suite, nights);
    if (nights.stream().allMatch(night -> night.unread() == 0)) {
      for (KnownIssue issue : tracker.founded()) {
        catalog.issues().add(bareName(suite), issue.id(), json(issue));
      }
    }
    return tracker;
  }

  /** The note may be null. */
  public void setMuted(String suite, KnownIssue issue, boolean muted, String note)
      throws Unavailable {
    change(suite, issue.id() + MUTE, issue.withMuted(muted, note));
  }

  public void merge(String suite, KnownIssue issue, KnownIssue into, String note)
      throws Unavailable {
    // The other must outlast its nights and the catalog as well, but its own mute and merge stay.
    change(suite, into.id(), into);
    change(suite, issue.id() + MERGE, issue.withMergedInto(into.id(), note));
  }

  public void unmerge(String suite, KnownIssue issue) throws Unavailable {
    change(suite, issue.id() + MERGE, issue.withMergedInto(null, null));
  }

  private void change(String suite, String name, KnownIssue issue) throws Unavailable {
    catalog.issues().change(bareName(suite), name, json(issue), clock.now().toEpochMilli());
  }

  private static JsonNode json(KnownIssue issue) {
    return CatalogJson.MAPPER.valueToTree(issue);
  }

  private static String bareName(String suite) {
    return SuiteVersion.ofStoredName(suite).suite();
  }
}

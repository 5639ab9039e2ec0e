package io.cutcheck.previous.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Decides what one restore believes of a backup, which anybody may have edited. It may supply a
 * run, a suite or a batch whose name the catalog lacks, pin a run, ask for a check, and list a
 * rejected upload. It can't delete, unpin or mute, say how old a run is, or change what a name
 * means.
 */
public final class BackupFilter {
  private static final int MOST_WITHHELD = 100;
  private static final String HIGHEST_VERSION = "@v999999";
  private static final String DRAFT = "@draft-";

  /** The label of a suite's version, which follows its bare name. */
  private static final Pattern LABEL = Pattern.compile("@(v[0-9]+|draft-[0-9a-f]+)$");

  private final Catalog catalog;
  private final Predicate<String> isSuite;
  private final Set<String> knownSuites;
  private final Set<String> knownBatches;
  private final Set<String> withheld = ConcurrentHashMap.newKeySet();

  /** The catalog has got back all that the store has. */
  public BackupFilter(Catalog catalog, Predicate<String> isSuite) throws Unavailable {
    this.isSuite = isSuite;
    this.catalog = catalog;
    catalog.catchUp();
    knownSuites =
        catalog.suites().names().stream().map(BackupFilter::bare).collect(Collectors.toSet());
    knownBatches = Set.copyOf(catalog.batches().names());
  }

  /** Empty if the run was deleted. */
  public Optional<RunManifest> believed(RunManifest saved) throws Unavailable {
    if (catalog.tombstones().contains(saved)) {
      return Optional.empty();
    }
    RunEntry run = catalog.runs().read(saved.run());
    RunRecord said = saved.record();
    RunRecord record;
    if (run.exists() && run.record().trace().equals(said.trace())) {
      record = run.record();
      if (!said.batches().stream().allMatch(record::hasJoined)) {
        withhold("a batch of the run " + saved.run(), "upload it to that batch again");
      }
    } else {
      // With no count of changes to its pin, it yields to any manifest that turns up later.
      record = said.with(RunAnnotations.NONE.withTags(said.annotations().tags()));
    }
    if (said.annotations().pinned()
        && said.annotations().pinChanges() > record.annotations().pinChanges()) {
      record = record.with(record.annotations().withPinned(true));
    }
    return Optional.of(saved.hearsay(record, believed(saved.suites()).keySet()));
  }

  public SharedRecords believed(SharedRecords saved) throws Unavailable {
    var started = new TreeMap<>(saved.started());
    started.keySet().removeAll(knownBatches);
    var issues = catalog.issues().export();
    for (var issue : saved.issues().entrySet()) {
      IssueTable.StoredIssue known = issues.get(issue.getKey());
      if (issue.getValue().changed() > (known == null ? 0 : known.changed())) {
        withhold("a change to the issue " + issue.getKey(), "make it again");
      }
    }
    var rejected = new TreeMap<String, List<BatchTable.Rejected>>();
    for (String batch : saved.rejected().keySet()) {
      rejected.put(batch, believed(batch, saved));
    }
    // A binding would choose a batch's questions, even of a suite that is still to come.
    return new SharedRecords(believed(saved.suites()), rejected, new TreeMap<>(), null, started);
  }

  /** Only new names, and without ids, by which one could replace another or have it cleared. */
  private List<BatchTable.Rejected> believed(String batch, SharedRecords saved) throws Unavailable {
    Set<Long> cleared = catalog.tombstones().clearedOf(batch);
    Set<String> known =
        catalog.batches().entries(batch).stream()
            .map(BatchTable.Rejected::run)
            .collect(Collectors.toSet());
    return catalog.batches().uncleared(batch, saved, cleared).stream()
        .filter(upload -> !known.contains(upload.run()) && !ExpiredRuns.NAME.equals(upload.run()))
        .map(upload -> new BatchTable.Rejected(upload.run(), upload.problem(), upload.clock()))
        .toList();
  }

  /** What only the backup has and was not believed, with the way to get it back. */
  public List<String> withheld() {
    return withheld.stream().sorted().toList();
  }

  private SortedMap<String, String> believed(SortedMap<String, String> suites) throws Unavailable {
    var texts = new TreeMap<String, String>();
    for (var suite : suites.entrySet()) {
      String name = suite.getKey();
      if (NameRule.isValid(name)
          && (!knownSuites.contains(bare(name)) && mayBeNamed(name, suite.getValue())
              || catalog.suites().read(name).equals(Optional.of(suite.getValue())))) {
        texts.put(name, suite.getValue());
      } else {
        withhold("this text of the suite " + name, "store it again");
      }
    }
    return texts;
  }

  /** A draft's name vouches for its text, and an edit must be able to follow a version. */
  private boolean mayBeNamed(String name, String text) {
    String label = name.substring(bare(name).length());
    return (label.startsWith(DRAFT)
            ? Sha256.of(text.getBytes(UTF_8)).hash().startsWith(label.substring(DRAFT.length()))
            : label.length() <= HIGHEST_VERSION.length())
        && isSuite.test(text);
  }

  private void withhold(String what, String wayOut) {
    if (withheld.size() < MOST_WITHHELD) {
      withheld.add(
          "only the backup has %s, and anybody could have edited that. If it is right, %s"
              .formatted(what, wayOut));
    }
  }

  private static String bare(String suite) {
    return LABEL.matcher(suite).replaceFirst("");
  }
}

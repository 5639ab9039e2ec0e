package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CheckEntry;
import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.CheckRecord;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.catalog.RunTable;
import io.cutcheck.cluster.catalog.RunTransaction;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/**
 * Cancels checks. The open verdicts are marked in the catalog, which takes the job off its owner's
 * queue, and the owner is told to look. Final verdicts and checkpoints stay.
 */
public record JobCanceller(Catalog catalog, Peers peers, SuiteCache suites) {
  /** Makes a node call {@link JobDispatcher#review}. */
  public static final String REVIEW_PATH = "/peer/jobs/review";

  private static final int CHECKS_AT_ONCE = RunTable.READS_AT_ONCE;

  /** Returns how many of these checks exist. The caller has caught up with the catalog. */
  public int cancel(List<CheckId> ids) throws Unavailable {
    catalog.missing().requireTurnsOf(ids);
    var owners = new TreeSet<String>();
    var touched = new ArrayList<String>();
    int found = 0;
    try {
      for (List<CheckId> some :
          ids.stream().gather(Gatherers.windowFixed(CHECKS_AT_ONCE)).toList()) {
        found += cancel(some, owners, touched);
      }
    } finally {
      peers.live(List.copyOf(owners)).forEach(owner -> peers.tell(owner, REVIEW_PATH));
    }
    catalog.archive().awaitManifests(touched);
    return found;
  }

  /** Jobs that start and end meanwhile fail a transaction, so one that fails is tried in halves. */
  private int cancel(List<CheckId> ids, Set<String> owners, List<String> touched)
      throws Unavailable {
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      List<RunEntry> runs = catalog.runs().readAll(ids.stream().map(CheckId::run).toList());
      List<Optional<CheckEntry>> checks = catalog.checks().readAll(ids);
      var changes = new ArrayList<RunTransaction>();
      for (int i = 0; i < ids.size(); i++) {
        CheckEntry check = checks.get(i).orElse(null);
        if (runs.get(i).exists() && check != null && !check.record().finished()) {
          owners.add(check.record().claim().owner());
          changes.add(catalog.change(runs.get(i)).update(check, cancelled(check)));
        }
      }
      if (RunTransaction.commitTogether(changes)) {
        checks.stream()
            .flatMap(Optional::stream)
            .filter(check -> !check.record().isFinal())
            .forEach(check -> touched.add(check.id().run()));
        return (int) checks.stream().filter(Optional::isPresent).count();
      }
      if (ids.size() > 1) {
        int half = ids.size() / 2;
        return cancel(ids.subList(0, half), owners, touched)
            + cancel(ids.subList(half, ids.size()), owners, touched);
      }
    }
    throw Catalog.contended(ids.getFirst());
  }

  private CheckRecord cancelled(CheckEntry check) throws Unavailable {
    CheckRecord record = check.record();
    String letters =
        StatusLetters.withOpenOnesCancelled(record.statuses(), suites.of(check).questions().size());
    // Final verdicts whose report was lost must still be computed again.
    boolean reportIsLost = record.file() == null && StatusLetters.anyFinal(letters);
    return record.withStatuses(letters).with(reportIsLost ? record.claim() : null);
  }
}

package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.common.Sha256;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Each batch's copy of the checks that it has asked for, with their totals and failures. */
public final class ResultTable {
  /** By the batch's id, the version and the run's name. */
  public static final Table<ResultRow> RESULTS = new Table<>("result", ResultRow.class);

  /** By the batch's id and the version. There is one exactly while some member was asked that. */
  public static final Table<Totals> TOTALS = new Table<>("total", Totals.class);

  /** By the batch's id, the version, the fingerprint and the run's name. */
  public static final Table<Failure> FAILURES = new Table<>("failure", Failure.class);

  private ResultTable() {}

  /** Whether the batch has asked for the check, or may have before it was deleted. */
  public static boolean follows(Rows rows, String batch, CheckId check) {
    return KeptRuns.KEPT.has(rows, batch, check.run()) || hasAsked(rows, batch, check);
  }

  /** From now on, the batch follows this check, unless its run is only kept. */
  public static void ask(Transaction tx, String batch, CheckRow check) {
    if (!KeptRuns.KEPT.has(tx, batch, check.id().run())) {
      put(tx, batch, check.id().name(), ResultRow.of(check), check.findings().failures());
    }
  }

  /** The check has changed, which concerns the batch if it has asked for it. */
  public static void follow(Transaction tx, String batch, CheckRow old, CheckRow check) {
    boolean same =
        ResultRow.of(old).equals(ResultRow.of(check))
            && old.findings().failures().equals(check.findings().failures());

    if (!same && hasAsked(tx, batch, check.id())) {
      ask(tx, batch, check);
      Rejections.reviewReplacement(tx, batch, check.id().run());
    }
  }

  public static boolean hasAsked(Rows rows, String batch, CheckId check) {
    return BatchTable.BATCHES
        .get(rows, batch)
        .filter(it -> RESULTS.has(rows, it.id(), check.name(), check.run()))
        .isPresent();
  }

  public static void put(
      Transaction tx, String name, String version, ResultRow result, List<Failure> failures) {
    long id = BatchTable.put(tx, BatchTable.require(tx, name)).id();
    Totals totals = without(tx, id, version, result.run());
    TOTALS.put(tx, totals.plus(result.results().statuses(), failures, 1), id, version);
    RESULTS.put(tx, result, id, version, result.run());
    failures.forEach(it -> FAILURES.put(tx, it, id, version, it.fingerprint(), result.run()));
  }

  /** The versions that some member was asked. */
  public static List<String> versions(Rows rows, long batchId) {
    Key prefix = TOTALS.key(batchId);
    return rows.stream(prefix, prefix.end())
        .map(row -> (String) row.key().parts().getLast())
        .toList();
  }

  /** Whether any result of the member does. */
  static boolean needsAttention(Rows rows, String batch, String run) {
    return of(rows, batch, run).anyMatch(ResultRow::needsAttention);
  }

  /** Whether other logs could hide something. To forge that in a backup is to drop the member. */
  static boolean mayHaveFailed(Rows rows, String batch, String run) {
    return of(rows, batch, run).anyMatch(it -> it.needsAttention() && !it.passedInBackup());
  }

  private static Stream<ResultRow> of(Rows rows, String batch, String run) {
    long id = BatchTable.require(rows, batch).id();
    return versions(rows, id).stream()
        .flatMap(version -> RESULTS.get(rows, id, version, run).stream());
  }

  /** Whether the first member has each finding that the second has so far in its verdicts. */
  static boolean hasFindingsOf(Rows rows, long id, String first, String second) {
    return versions(rows, id).stream()
        .allMatch(
            version ->
                failures(rows, id, version, second)
                    .filter(it -> it.question() != Failure.WHOLE_RUN)
                    .allMatch(it -> FAILURES.has(rows, id, version, it.fingerprint(), first)));
  }

  /** Those that the member's reports have of the run as a whole. */
  static List<String> warnings(Rows rows, long id, String run) {
    return versions(rows, id).stream()
        .flatMap(version -> failures(rows, id, version, run))
        .filter(it -> it.question() == Failure.WHOLE_RUN)
        .map(Failure::key)
        .toList();
  }

  private static Stream<Failure> failures(Rows rows, long id, String version, String run) {
    return RESULTS.get(rows, id, version, run).stream()
        .flatMap(result -> result.fingerprints().stream())
        .flatMap(print -> FAILURES.get(rows, id, version, print, run).stream());
  }

  /** A hash of all the member's statuses and fingerprints. Null unless they are final. */
  static String outcome(Rows rows, String batch, String run) {
    long id = BatchTable.require(rows, batch).id();
    var results = new TreeMap<String, List<Object>>();
    for (String version : versions(rows, id)) {
      if (RESULTS.get(rows, id, version, run).orElse(null) instanceof ResultRow result) {
        if (!result.results().allFinal()) {
          return null;
        }
        results.put(version, List.of(result.results(), result.fingerprints()));
      }
    }
    return Sha256.of(CatalogCodec.write(results)).hash();
  }

  /** Gives one member the results of another. */
  static void copy(Transaction tx, String batch, String from, String to) {
    long id = BatchTable.require(tx, batch).id();
    for (String version : versions(tx, id)) {
      if (RESULTS.get(tx, id, version, from).orElse(null) instanceof ResultRow old) {
        List<Failure> failures =
            old.fingerprints().stream()
                .flatMap(print -> FAILURES.get(tx, id, version, print, from).stream())
                .toList();
        var result = new ResultRow(to, old.results(), old.setAside(), old.fingerprints());
        put(tx, batch, version, result, failures);
      }
    }
  }

  static void removeAll(Transaction tx, long id, String run) {
    for (String version : versions(tx, id)) {
      if (RESULTS.has(tx, id, version, run)) {
        Totals totals = without(tx, id, version, run);
        if (totals.runs() == 0) {
          TOTALS.delete(tx, id, version);
        } else {
          TOTALS.put(tx, totals, id, version);
        }
      }
    }
  }

  /** Deletes the member's rows, and returns what the totals are without them. */
  private static Totals without(Transaction tx, long id, String version, String run) {
    Totals totals = TOTALS.get(tx, id, version).orElse(Totals.none(version));
    ResultRow old = RESULTS.get(tx, id, version, run).orElse(null);
    if (old == null) {
      return totals;
    }
    List<Failure> failures =
        old.fingerprints().stream()
            .flatMap(print -> FAILURES.get(tx, id, version, print, run).stream())
            .toList();
    RESULTS.delete(tx, id, version, run);
    old.fingerprints().forEach(print -> FAILURES.delete(tx, id, version, print, run));
    return totals.plus(old.results().statuses(), failures, -1);
  }
}

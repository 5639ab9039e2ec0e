package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.MemberRow;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.batch.ResultRow;
import io.cutcheck.cluster.catalog.batch.ResultTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.catalog.lifecycle.BatchLifecycle;
import io.cutcheck.cluster.catalog.order.OrderRow;
import io.cutcheck.cluster.catalog.order.StartOrder;
import io.cutcheck.cluster.catalog.run.Tags;
import io.cutcheck.cluster.catalog.suite.StoreSuite;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.issues.Fingerprint;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A catalog in memory with the suite "s", whose questions x and y fail where a letter is "h". */
final class PlayedCatalog {
  static final String SUITE =
      """
      [x]
      query = 'possibly any(p.x for p in procs)'
      [y]
      query = 'possibly any(p.y for p in procs)'
      """;
  static final Baseline MAIN = new Baseline("main", null, null);

  final MemoryCatalog catalog = new MemoryCatalog();
  private final Map<String, Suite> suites = new HashMap<>();
  final BatchService batches = serviceOn(Clock.SYSTEM);

  /** What further runs are asked. */
  private String version;

  private int runs;

  PlayedCatalog() {
    use(SUITE);
  }

  BatchService serviceOn(Clock clock) {
    return new BatchService(catalog, suites::get, clock);
  }

  /** Further runs are asked this version of "s". */
  void use(String text) {
    version = store("s", text);
  }

  /** Returns the exact name of that draft. */
  String store(String name, String text) {
    try {
      var store = new StoreSuite(now(), StoreSuite.Mode.DRAFT, name, text, 2, 1 << 20);
      String exact = catalog.execute(store).orElseThrow().version();
      suites.put(exact, Suite.parse(text));
      return exact;
    } catch (Unavailable | SuiteError e) {
      throw new AssertionError(e);
    }
  }

  /** A second passes with each run. */
  Instant time() {
    return Instant.parse("2027-01-04T00:00:00Z").plusSeconds(runs);
  }

  /** The next runs are those that were added from that one on: the same names and logs. */
  void repeatRunsFrom(int run) {
    runs = run;
  }

  Call now() {
    return Call.at(catalog.position());
  }

  /** Adds so many runs with these statuses. */
  PlayedCatalog add(String batch, int count, String letters) {
    return add(batch, count, letters, true);
  }

  static List<Failure> failures(String letters) {
    var failures = new ArrayList<Failure>();
    for (int at = 0; at < 2; at++) {
      if (letters.charAt(at) == 'h') {
        String id = new Fingerprint("xy".substring(at, at + 1), "set").id();
        failures.add(
            new Failure(at, id, "failed", "set", null, List.of(at), List.of(at), null, null));
      }
    }
    return failures;
  }

  PlayedCatalog add(String batch, int count, String letters, boolean withFingerprints) {
    return add(batch, count, letters, withFingerprints ? failures(letters) : List.of());
  }

  /**
   * Adds runs of which so many have each fingerprint.
   *
   * @param questions those of the version in use: "xy", or "x"
   */
  PlayedCatalog add(String batch, int count, String questions, Map<Fingerprint, Integer> failing) {
    List<List<Fingerprint>> byQuestion =
        questions
            .chars()
            .mapToObj(Character::toString)
            .map(
                name ->
                    failing.keySet().stream()
                        .filter(it -> it.question().equals(name))
                        .sorted(Comparator.comparing(Fingerprint::key))
                        .flatMap(it -> Collections.nCopies(failing.get(it), it).stream())
                        .toList())
            .toList();
    var alike = new LinkedHashMap<List<Failure>, Integer>();
    for (int run = 0; run < count; run++) {
      var failures = new ArrayList<Failure>();
      for (int at = 0; at < byQuestion.size(); at++) {
        if (run < byQuestion.get(at).size()) {
          Fingerprint print = byQuestion.get(at).get(run);
          failures.add(
              new Failure(
                  at,
                  print.id(),
                  "failed",
                  print.key(),
                  null,
                  List.of(at),
                  List.of(at),
                  null,
                  null));
        }
      }
      alike.merge(failures, 1, Integer::sum);
    }
    alike.forEach(
        (failures, times) -> {
          var letters = new StringBuilder("n".repeat(byQuestion.size()));
          failures.forEach(it -> letters.setCharAt(it.question(), 'h'));
          add(batch, times, letters.toString(), failures);
        });
    return this;
  }

  /** Adds runs that each fail x with all of these causes. */
  PlayedCatalog addWithCauses(String batch, int count, String first, String... further) {
    String id = new Fingerprint("x", first).id();
    return add(
        batch,
        count,
        "hn",
        List.of(new Failure(0, id, "failed", first, null, null, null, null, List.of(further))));
  }

  void write(Consumer<Transaction> change) {
    catalog.commit(
        tx -> {
          change.accept(tx);
          return null;
        });
  }

  void delete(String batch) throws Unavailable {
    catalog.execute(new StartOrder(now(), OrderRow.Kind.DELETE, batch, null));
  }

  private PlayedCatalog add(String batch, int count, String letters, List<Failure> failures) {
    var results = new Results(letters, false, List.of(), Map.of());
    List<String> prints = failures.stream().map(Failure::fingerprint).toList();
    Call call = now();
    catalog.commit(
        tx -> {
          BatchLifecycle.open(tx, call, batch, time().toString());
          BatchTable.bind(tx, batch, SuiteTable.resolve(tx, version).orElseThrow(), false);
          for (int made = 0; made < count; made++) {
            String run = "r" + runs++;
            MemberTable.put(
                tx, batch, new MemberRow(run, runs, "", 1, false, 0, Tags.NONE, List.of()));
            ResultTable.put(
                tx, batch, version, new ResultRow(run, results, false, prints), failures);
          }
          return null;
        });
    return this;
  }

  /** A batch of 20 runs, of which so many fail x. */
  PlayedCatalog night(String batch, int failing) {
    return add(batch, failing, "hn").add(batch, 20 - failing, "nn");
  }

  /** What the command does: declares, judges, and records. Returns the exit code. */
  int gate(String batch, Baseline baseline) throws Unavailable, InterruptedException {
    batches.declare(now(), batch, baseline, null);
    GateReport report = gate(now(), batch, new DigestService.Request(baseline, false, false));
    if (report.night() != null) {
      batches.record(now(), batch, "s", report.night());
    }
    return report.digest().gate().exit();
  }

  GateReport gate(Call call, String batch, DigestService.Request request)
      throws Unavailable, InterruptedException {
    return batches.digests().gate(call, batch, "s", request, 1, "").report();
  }

  BatchDigest digest(String batch) throws Unavailable, InterruptedException {
    return batches.digests().digest(batch, "s", Baseline.NONE, 1);
  }
}

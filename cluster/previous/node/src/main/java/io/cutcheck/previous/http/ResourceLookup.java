package io.cutcheck.previous.http;

import io.cutcheck.previous.catalog.BatchTable.Batch;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckEntry;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.jobs.SuiteCache;
import io.cutcheck.previous.jobs.SuiteVersion;
import io.cutcheck.previous.jobs.SuiteVersionTable;
import io.cutcheck.previous.reports.BatchSuites;
import io.cutcheck.previous.reports.NamedSuite;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import java.util.List;
import java.util.Optional;

/**
 * Finds what a call names, as it is now and not as a lagging ZooKeeper server has it, or else says
 * 404.
 */
public record ResourceLookup(
    Catalog catalog, SuiteCache questions, SuiteVersionTable versions, long maxBudget) {
  public RunEntry run(HttpCall call) throws Unavailable {
    return run(call.name("run"));
  }

  RunEntry run(String name) throws Unavailable {
    catalog.catchUp();
    // It is no longer missed once a rebuild has given it back, so it is then read again.
    for (int look = 0; look < 2; look++) {
      RunEntry run = catalog.runs().read(name);
      catalog.missing().requireUndeleted(run);
      if (run.exists()) {
        return run;
      }
    }
    throw HttpProblem.notFound("run " + name);
  }

  /** With all that was acknowledged of it, which a rebuild may be giving back. */
  RunEntry wholeRun(String name) throws Unavailable {
    run(name);
    catalog.missing().requireWholeRun(name);
    return run(name);
  }

  /** Fails unless what was read under the run's name since is of that very run. */
  public void requireStill(RunEntry run) throws Unavailable {
    if (!catalog.runs().isStill(run)) {
      throw HttpProblem.notFound("run " + run.name());
    }
  }

  public Batch batch(HttpCall call) throws Unavailable {
    String name = call.name("batch");
    catalog.catchUp();
    catalog.missing().requireWholeBatch(name);
    requireNoDeletion(call, name);
    return catalog.batches().read(name).orElseThrow(() -> HttpProblem.notFound("batch " + name));
  }

  /** Until the call is answered. What is left of a batch might pass, without its failed runs. */
  void requireNoDeletion(HttpCall call, String batch) throws Unavailable {
    long lastDeletion = catalog.batchDeletions().requireNone(batch);
    call.answerOnlyIf(() -> catalog.batchDeletions().requireNoneSince(batch, lastDeletion));
  }

  /** The version that new checks of this name use: the last edit, unless the name says which. */
  public SuiteVersion suiteToCheck(String name) throws Unavailable {
    if (SuiteVersion.parse(name).isEmpty()) {
      catalog.catchUp();
    }
    SuiteVersion version = versions.meaning(name).orElseThrow(() -> noSuite(name));
    withinLimit(questions.suite(version.storedName()).orElseThrow(() -> noSuite(name)));
    return version;
  }

  /**
   * The same within a batch, which remembers that it was asked. There a bare name keeps the version
   * with which it was first used.
   */
  public SuiteVersion suiteToCheck(String name, String batch) throws Unavailable {
    if (batch == null) {
      return suiteToCheck(name);
    }
    if (SuiteVersion.parse(name).isEmpty()) {
      catalog.catchUp();
    }
    Optional<String> bound = catalog.bindings().current(batch, name);
    if (bound.isEmpty() && versions.candidates(name).size() > 1) {
      catalog.missing().requireAllRunsOf(batch); // Those that it lacks may have bound the name.
    }
    String stored =
        bound.isPresent()
            ? bound.get()
            : catalog.bindings().bind(batch, name, suiteToCheck(name).storedName());
    return suiteToCheck(SuiteVersion.ofStoredName(stored).exactName());
  }

  /** The version that {@link #suiteToCheck(String, String)} would give now. It writes nothing. */
  public SuiteVersion likelySuite(String name, String batch) throws Unavailable {
    if (batch != null && versions.isAmbiguous(name)) {
      // A restore may have lost the batch's binding, or brought back that of a deleted batch.
      catalog.missing().requireWholeBatch(batch);
    }
    Optional<SuiteVersion> bound =
        batch == null || SuiteVersion.parse(name).isPresent()
            ? Optional.empty()
            : catalog.bindings().current(batch, name).map(SuiteVersion::ofStoredName);
    return suiteToCheck(bound.map(SuiteVersion::exactName).orElse(name));
  }

  /**
   * The run's check against the {@linkplain SuiteVersionTable#preferred preferred} version that it
   * was asked.
   */
  public CheckId check(HttpCall call) throws Unavailable {
    return check(call, run(call).name());
  }

  CheckId check(HttpCall call, String run) throws Unavailable {
    catalog.missing().requireNotLost(run);
    String name = call.name("suite");
    List<SuiteVersion> candidates = versions.candidates(name);
    Optional<SuiteVersion> version =
        candidates.size() == 1
            ? Optional.of(candidates.getFirst())
            : versions.preferred(name, catalog.checks().suitesOf(run));
    CheckId id =
        version
            .map(found -> new CheckId(run, found.storedName()))
            .orElseThrow(() -> HttpProblem.notFound("check of " + run + " against " + name));
    catalog.missing().requireChecks(List.of(id));
    return id;
  }

  /** The ad-hoc query that the call names, which need not exist. */
  public CheckId query(HttpCall call) throws Unavailable {
    CheckId id = CheckId.adHoc(run(call).name(), call.name("query"));
    catalog.missing().requireChecks(List.of(id));
    return id;
  }

  /**
   * The version to which the batch has bound the name, or else one that it was asked, or else the
   * last edit.
   */
  public NamedSuite suiteOfBatch(String batch, String name) throws Unavailable {
    Optional<String> bound = catalog.bindings().current(batch, name);
    if (bound.isPresent()) {
      return storedSuite(bound.get());
    }
    List<String> asked =
        versions.candidates(name).size() > 1
            ? new BatchSuites(catalog).likeliest(batch, name)
            : List.of();
    Optional<SuiteVersion> meaning = versions.meaning(name);
    return storedSuite(
        versions
            .preferred(name, asked)
            .or(() -> meaning)
            .orElseThrow(() -> noSuite(name))
            .storedName());
  }

  /** The version with this name in the catalog. */
  public NamedSuite storedSuite(String stored) throws Unavailable {
    return new NamedSuite(
        stored,
        versions.displayName(stored),
        questions.suite(stored).orElseThrow(() -> noSuite(stored)));
  }

  /** The checks of these runs against every version that the name may stand for. */
  public List<CheckId> checksOf(List<String> runs, String name) throws Unavailable {
    return versions.candidates(name).stream()
        .flatMap(version -> runs.stream().map(run -> new CheckId(run, version.storedName())))
        .toList();
  }

  /** The same for a batch's runs. A name that the batch has bound stands for one version. */
  public List<CheckId> checksOfBatch(String batch, String name) throws Unavailable {
    Optional<SuiteVersion> bound =
        catalog.bindings().current(batch, name).map(SuiteVersion::ofStoredName);
    return checksOf(catalog.batches().runs(batch), bound.map(SuiteVersion::exactName).orElse(name));
  }

  /** A budget is part of the question, so one that is too large is refused and never lowered. */
  public Suite withinLimit(Suite suite) {
    for (Question question : suite.questions()) {
      if (question.budget().orElse(0) > maxBudget) {
        throw new HttpProblem(
                422,
                "%s: the budget %d is over this cluster's limit of %d (the nodes' --max-budget)"
                    .formatted(question.name(), question.budget().getAsLong(), maxBudget))
            .with("max_budget", maxBudget);
      }
    }
    return suite;
  }

  private static HttpProblem noSuite(String name) {
    return HttpProblem.notFound("suite " + name + "; PUT it to /v1/suites/" + name);
  }

  /** What a call keeps of a check while it waits for a core: the report, and a query's tree. */
  long heldBytes(CheckId id) throws Unavailable {
    CheckRecord check = catalog.checks().read(id).map(CheckEntry::record).orElse(null);
    if (check == null) {
      return 0;
    }
    return (check.file() == null ? 0 : check.file().bytes())
        + (check.question() == null ? 0 : AdHocQuestion.treeBytes(check.question()));
  }
}

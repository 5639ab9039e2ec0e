package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.lookup.CheckByName;
import io.cutcheck.cluster.catalog.lookup.CheckTarget;
import io.cutcheck.cluster.catalog.lookup.RunByName;
import io.cutcheck.cluster.catalog.run.RejectedRuns;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.SuiteCache;
import io.cutcheck.cluster.upload.UploadReceipt;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;

/** Finds what a call names, as it is now, or else says 404. */
public record ResourceLookup(Catalog catalog, SuiteCache questions, long maxBudget) {
  /** The run, which has its logs. */
  RunRow run(HttpCall call) throws Unavailable {
    String name = call.name("run");
    return withLogs(catalog.read(new RunByName(name)).orElseThrow(() -> noRun(name)));
  }

  static RunRow withLogs(RunRow run) throws Unavailable {
    if (run.isLost()) {
      throw new Unavailable(
          "every copy of the logs of " + run.name() + " is lost; upload them again");
    }
    return run;
  }

  /** The run's check against the suite that the call names. */
  CheckByName.Found check(HttpCall call) throws Unavailable {
    String run = call.name("run");
    String suite = call.name("suite");
    return find(run, suite, "check of " + run + " against " + suite);
  }

  /** The ad-hoc query that the call names. */
  CheckByName.Found query(HttpCall call) throws Unavailable {
    return find(call.name("run"), CheckId.adHocName(call.name("query")), "such query");
  }

  private CheckByName.Found find(String run, String name, String what) throws Unavailable {
    CheckByName.Found found = catalog.read(new CheckByName(run, name)).orElse(null);
    if (found == null) {
      throw gone(run, null);
    }
    if (found.check() == null) {
      throw HttpProblem.notFound(what);
    }
    return found;
  }

  /** The suite that a call asks to be checked, with what its {@code altered} parameter says. */
  static SuiteChoice choice(HttpCall call, String suite) {
    return new SuiteChoice(suite, call.flag("altered"));
  }

  /** Fails unless the suite that was looked for is there, and may be checked. */
  void requireSuite(CheckTarget.Target target, String name) throws Unavailable {
    if (target.version() == null) {
      throw noSuite(name);
    }
    withinLimit(questions.suite(target.version()).orElseThrow(() -> noSuite(name)));
  }

  /** A budget is part of the question, so one that is too large is refused and never lowered. */
  Suite withinLimit(Suite suite) {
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

  /**
   * The 422 of a run that was rejected after its 202, or else 404. The call has passed a barrier.
   *
   * @param sha256 that of the run which is meant, or null for the last of that name
   */
  HttpProblem gone(String run, String sha256) throws Unavailable {
    return catalog
        .readRecent(new RejectedRuns.Acknowledged(run, sha256))
        .map(
            it ->
                UploadCall.rejected(run, UploadReceipt.rejected(it.problems()))
                    .with("sha256", it.sha256()))
        .orElseGet(() -> noRun(run));
  }

  static HttpProblem noRun(String name) {
    return HttpProblem.notFound("run " + name);
  }

  static HttpProblem noSuite(String name) {
    return HttpProblem.notFound("suite " + name + "; PUT it to /v1/suites/" + name);
  }

  /** What a call keeps of a check while it waits for a core: the report, and a query's tree. */
  static long heldBytes(CheckRow check) {
    return (check.report() == null ? 0 : check.report().blob().bytes())
        + (check.question() == null ? 0 : AdHocQuestion.treeBytes(check.question()));
  }
}

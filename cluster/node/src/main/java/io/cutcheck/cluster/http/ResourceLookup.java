package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.BatchTable.Batch;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.SuiteCache;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;

/** Finds what a call names, as it is now and not as a lagging keeper has it, or else says 404. */
public record ResourceLookup(Catalog catalog, SuiteCache questions, long maxBudget) {
  public RunEntry run(HttpCall call) throws Unavailable {
    String name = call.name("run");
    catalog.catchUp();
    RunEntry run = catalog.runs().read(name);
    if (!run.exists()) {
      throw HttpProblem.notFound("run " + name);
    }
    return run;
  }

  public Batch batch(HttpCall call) throws Unavailable {
    String name = call.name("batch");
    catalog.catchUp();
    return catalog.batches().read(name).orElseThrow(() -> HttpProblem.notFound("batch " + name));
  }

  /** A suite that is about to be checked, and so must be within the operator's limit. */
  public Suite suiteToCheck(String name) throws Unavailable {
    return withinLimit(suite(name));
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

  public Suite suite(String name) throws Unavailable {
    return questions
        .suite(name)
        .orElseThrow(
            () -> HttpProblem.notFound("suite " + name + "; PUT it to /v1/suites/" + name));
  }
}

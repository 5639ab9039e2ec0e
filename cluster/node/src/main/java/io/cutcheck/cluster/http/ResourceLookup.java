package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.BatchTable.Batch;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.SuiteCache;
import io.cutcheck.query.Suite;

/** Finds what a call names, as it is now and not as a lagging keeper has it, or else says 404. */
public record ResourceLookup(Catalog catalog, SuiteCache questions) {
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

  public Suite suite(String name) throws Unavailable {
    return questions
        .suite(name)
        .orElseThrow(() -> HttpProblem.notFound("suite " + name + "; PUT it to /v1/suites/" + name));
  }
}

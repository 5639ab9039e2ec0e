package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.checking.JobServices;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.jobs.CheckingSettings;
import io.cutcheck.cluster.s3.SourceBuckets;
import io.cutcheck.cluster.services.NodeServices;
import io.cutcheck.cluster.store.RunStore;
import java.net.URI;

/** The calls by which clients store runs and suites, have them checked, and read the results. */
public record WorkRoutes(
    Catalog catalog,
    RunStore store,
    SourceBuckets sources,
    NodeServices services,
    UploadBacklog backlog,
    CheckingSettings settings,
    URI self) {
  /** For the suites' texts, however little the ad-hoc queries are given. */
  private static final long LEAST_SUITE_BYTES = 256 << 20;

  public void addTo(Routes routes, Clock clock) {
    JobServices jobs = services.jobs();
    var lookup = new ResourceLookup(catalog, jobs.suites(), settings.maxBudget());
    long space = settings.querySpaceBytes();
    new SuiteRoutes(catalog, lookup, Math.max(LEAST_SUITE_BYTES, space)).addTo(routes);
    new SourceRoutes(sources).addTo(routes);
    new RunRoutes(catalog, lookup, store, jobs.queue()).addTo(routes);
    new UploadRoutes(
            lookup,
            store,
            sources,
            services.uploads(),
            jobs.stages(),
            backlog,
            settings.limits().logBytes())
        .addTo(routes);
    new BulkUploadRoutes(lookup, store.scratch(), services.uploads(), backlog, settings.limits())
        .addTo(routes);
    new CheckRoutes(catalog, lookup, services.reports(), space).addTo(routes);
    new BulkReportRoutes(catalog, services.reports()).addTo(routes);
    new BatchOrderRoutes(catalog, lookup, clock, self.toString().replaceFirst("/$", ""))
        .addTo(routes);
    new PageRoutes(lookup, services).addTo(routes);

    GateRoutes.addTo(routes, catalog, jobs.suites(), clock, self);
  }
}

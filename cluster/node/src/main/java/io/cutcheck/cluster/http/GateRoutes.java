package io.cutcheck.cluster.http;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.gate.BatchService;
import io.cutcheck.cluster.gate.GateProblem;
import io.cutcheck.cluster.jobs.SuiteCache;
import java.io.IOException;
import java.net.URI;

/** The calls that read batches and issues, and those that declare, record, mute and merge. */
public final class GateRoutes {
  private GateRoutes() {}

  public static void addTo(
      Routes routes, Catalog catalog, SuiteCache suites, Clock clock, URI self) {
    var batches = new BatchService(catalog, version -> suites.suite(version).orElseThrow(), clock);
    new BatchRoutes(batches).addTo(routes);
    new DigestRoutes(batches, catalog, self.toString().replaceFirst("/$", "")).addTo(routes);
    new IssueRoutes(batches.issues()).addTo(routes);
  }

  static void reply(HttpCall call, Object answer) throws IOException {
    call.reply(200, answer);
  }

  /** Answers the gate's problems with their statuses. */
  static Routes.Handler answering(Routes.Handler handler) {
    return call -> {
      try {
        handler.handle(call);
      } catch (GateProblem problem) {
        throw new HttpProblem(problem.status(), problem.getMessage());
      }
    };
  }
}

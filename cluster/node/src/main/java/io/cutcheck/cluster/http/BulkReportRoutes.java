package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.lookup.CheckByName;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.reports.ReportReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * {@code POST /v1/suites/{suite}/reports}: many runs' reports as they stand, from one read of the
 * catalog.
 */
record BulkReportRoutes(Catalog catalog, ReportReader reports) {
  private static final int MOST_RUNS = 256;
  private static final int MOST_BODY_BYTES = 64 << 10;
  private static final int ENOUGH_BYTES = 2 << 20;
  private static final int RUNNING_VERDICT_BYTES = 512;

  /** The call's body. */
  record Wanted(List<String> runs) {}

  void addTo(Routes routes) {
    routes.readWithBody("/v1/suites/{suite}/reports", this::reports);
  }

  private void reports(HttpCall call) throws IOException {
    String suite = call.name("suite");
    List<String> runs = call.json(Wanted.class, MOST_BODY_BYTES).runs;
    if (runs == null || runs.size() > MOST_RUNS || !runs.stream().allMatch(NameRule::isValid)) {
      throw new HttpProblem(
          400, "the body must be like {\"runs\": [\"r1\"]}, with at most " + MOST_RUNS + " names");
    }
    runs.forEach(call.caller()::requireOwn);
    var found = new ArrayList<CheckByName.Found>();
    long bytes = 0;
    for (CheckByName.Found check : catalog.read(new CheckByName.OfRuns(runs, suite))) {
      if (bytes < ENOUGH_BYTES) {
        found.add(check);
        bytes +=
            ResourceLookup.heldBytes(check.check())
                + RUNNING_VERDICT_BYTES
                    * (check.check().isFinal() ? 0L : check.check().statuses().length());
      }
    }
    ObjectNode answer = HttpJson.MAPPER.createObjectNode();
    ArrayNode entries = answer.putArray("reports");
    try (var _ = call.hold(2 * bytes)) {
      reports.asTheyStand(
          found,
          (run, report) ->
              entries
                  .addObject()
                  .put("run", run.name())
                  .put("sha256", run.facts().tar().hash())
                  .putRawValue("report", new RawValue(new String(report, UTF_8))));
    }
    call.reply(200, answer);
  }
}

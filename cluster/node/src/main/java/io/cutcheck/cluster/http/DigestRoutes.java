package io.cutcheck.cluster.http;

import static io.cutcheck.cluster.http.GateRoutes.answering;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.RecordNight;
import io.cutcheck.cluster.catalog.team.Outbox;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.Baseline;
import io.cutcheck.cluster.gate.BatchService;
import io.cutcheck.cluster.gate.DigestService;
import io.cutcheck.cluster.gate.GateReport;
import io.cutcheck.cluster.hooks.HookEvents;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.reports.ForeignNames;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.view.digest.BatchDigest;
import java.io.IOException;
import java.time.Duration;

/** A batch's failures in groups and in issues, its counts, and the gate's two calls. */
record DigestRoutes(BatchService batches, Catalog catalog, String site) {
  private static final String CHECK = "/v1/batches/{batch}/checks/{suite}";
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final int USUAL_NAMES = 10;
  private static final int MOST_NAMES = 500;

  /** It lists each question of its suite. */
  private static final int LARGEST_NIGHT = Transaction.LARGEST_ROW_BYTES;

  void addTo(Routes routes) {
    routes.get(
        CHECK + "/digest",
        answering(call -> GateRoutes.reply(call, shown(call, digest(call)).noticingMissingRuns())));
    routes.get(CHECK + "/digest.md", answering(this::markdown));
    routes.get(CHECK + "/results", answering(this::results));
    routes.get(CHECK + "/gate", answering(this::report));
    routes.add("PUT", CHECK + "/gate", Role.READ, answering(this::gate));
    routes.put(CHECK + "/night", answering(this::record));
  }

  private BatchDigest digest(HttpCall call) throws IOException, InterruptedException {
    return batches
        .digests()
        .digest(call.name("batch"), call.name("suite"), baseline(call), names(call));
  }

  private void markdown(HttpCall call) throws IOException, InterruptedException {
    call.reply(
        200,
        "text/markdown; charset=utf-8",
        shown(call, digest(call))
            .markdown(site, call.parameter("owner").orElse(null))
            .getBytes(UTF_8));
  }

  /** With {@code wait}, returns once no verdict is running, or when that time is up. */
  private void awaitVerdicts(HttpCall call) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + call.waitTime().toNanos();
    while (deadline - System.nanoTime() > 0
        && batches.digests().results(call.name("batch"), call.name("suite")).running() > 0) {
      if (call.clientHasGone()) {
        throw new Unavailable("the client has gone");
      }
      Thread.sleep(PAUSE);
    }
  }

  private void results(HttpCall call) throws IOException, InterruptedException {
    awaitVerdicts(call);
    GateRoutes.reply(call, batches.digests().results(call.name("batch"), call.name("suite")));
  }

  private void report(HttpCall call) throws IOException, InterruptedException {
    awaitVerdicts(call);
    reply(
        call,
        batches
            .digests()
            .report(call.name("batch"), call.name("suite"), baseline(call), names(call), site));
  }

  private void gate(HttpCall call) throws IOException, InterruptedException {
    awaitVerdicts(call);
    var request =
        new DigestService.Request(baseline(call), call.flag("strict"), call.caller().isReadOnly());
    DigestService.Gated gated =
        batches
            .digests()
            .gate(
                call.asSent(), call.name("batch"), call.name("suite"), request, names(call), site);
    if (gated.announced()) {
      HookEvents.announce(catalog, gated.report().digest(), site);
    }
    reply(call, gated.report());
  }

  private void reply(HttpCall call, GateReport report) throws IOException {
    GateRoutes.reply(
        call,
        report.showing(shown(call, report.digest()), call.parameter("owner").orElse(null), site));
  }

  private void record(HttpCall call) throws IOException, InterruptedException {
    Night night = call.json(Night.class, LARGEST_NIGHT);
    if (night == null) {
      throw new HttpProblem(400, "the body must be the night that GET .../gate has given");
    }
    RecordNight.Recorded recorded =
        batches.record(call.asSent(), call.name("batch"), call.name("suite"), night);
    if (night.whole() && !catalog.readRecent(new Outbox.Queues()).isEmpty()) {
      GateReport now =
          batches
              .digests()
              .report(call.name("batch"), call.name("suite"), Baseline.NONE, USUAL_NAMES, site);
      if (now.night() != null && night.questions().equals(now.night().questions())) {
        HookEvents.announceGone(catalog, now.digest(), site);
      }
    }
    GateRoutes.reply(call, recorded);
  }

  /** Names are hidden before a text is made of them. Tags are counted over all runs, so they go. */
  private BatchDigest shown(HttpCall call, BatchDigest digest) throws Unavailable {
    Prefixes own = call.caller().prefixes();
    BatchDigest named = new ForeignNames(own).hiddenIn(digest);
    if (own.equals(Prefixes.ANY) || batches.hasOnlyRunsOf(call.name("batch"), own)) {
      return named;
    }
    JsonNode tree = HttpJson.MAPPER.valueToTree(named);
    tree.findValues("tags").forEach(tags -> ((ArrayNode) tags).removeAll());
    return HttpJson.MAPPER.convertValue(tree, BatchDigest.class);
  }

  private static int names(HttpCall call) {
    return Math.min(MOST_NAMES, call.limit(USUAL_NAMES));
  }

  private static Baseline baseline(HttpCall call) {
    return new Baseline(
        call.nameParameter("line").orElse(null),
        call.nameParameter("base").orElse(null),
        call.nameParameter("since").orElse(null));
  }
}

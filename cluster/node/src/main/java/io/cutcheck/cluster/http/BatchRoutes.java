package io.cutcheck.cluster.http;

import static io.cutcheck.cluster.http.GateRoutes.answering;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.gate.Baseline;
import io.cutcheck.cluster.gate.BatchService;
import io.cutcheck.cluster.gate.batch.VerdictPage;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Map;
import java.util.Set;

/** {@code /v1/batches}: what they have, and what they declare. */
record BatchRoutes(BatchService batches) {
  private static final int MOST_BYTES = 4 << 10;
  private static final String FORM =
      "the body must be like {\"runs\": 200, \"line\": \"main\"}, or have \"base\" for \"line\"";

  void addTo(Routes routes) {
    routes.get("/v1/batches", answering(this::list));
    routes.listing("/v1/batches/{batch}", answering(this::describe));
    routes.put("/v1/batches/{batch}", answering(this::declare));
    routes.listing("/v1/batches/{batch}/verdicts", answering(this::verdicts));
    routes.listing("/v1/batches/{batch}/checks/{suite}", answering(this::summary));
    routes.get("/v1/batches/{batch}/checks/{suite}/failed", answering(this::failed));
    routes.put("/v1/batches/{batch}/stop", answering(this::stop));
  }

  private void verdicts(HttpCall call) throws IOException, InterruptedException {
    String suite = call.nameParameter("suite").orElse(null);
    String after = call.nameParameter("after").orElse(null);
    int limit = call.limit(Integer.MAX_VALUE);
    VerdictPage page = batches.verdicts().page(call.name("batch"), suite, after, limit);
    // Pages and comparisons go by the names, so none can be hidden.
    if (!page.runs().stream().allMatch(run -> call.caller().prefixes().cover(run.run()))) {
      throw new HttpProblem(403, page.batch() + " has runs that this token may not read");
    }
    GateRoutes.reply(call, page);
  }

  private void failed(HttpCall call) throws IOException {
    GateRoutes.reply(
        call, Map.of("failed", batches.failed(call.name("batch"), call.name("suite"))));
  }

  private void stop(HttpCall call) throws IOException, InterruptedException {
    batches.stop(call.asSent(), call.name("batch"));
    GateRoutes.reply(call, batches.describe(call.name("batch"), 0));
  }

  private void list(HttpCall call) throws IOException {
    Prefixes prefix = call.listedPrefixes();
    int limit = call.limit(Integer.MAX_VALUE);
    GateRoutes.reply(
        call,
        Map.of(
            "batches",
            batches.list(
                prefix, time(call, "since"), time(call, "before"), call.flag("nights"), limit)));
  }

  private static Instant time(HttpCall call, String key) {
    try {
      return call.parameter(key)
          .map(text -> Instant.parse(text.contains("T") ? text : text + "T00:00:00Z"))
          .orElse(null);
    } catch (DateTimeException e) {
      throw new HttpProblem(400, key + " must be like 2027-01-04 or 2027-01-04T18:00:00Z");
    }
  }

  private void describe(HttpCall call) throws IOException, InterruptedException {
    GateRoutes.reply(call, batches.describe(call.name("batch"), call.limit(Integer.MAX_VALUE)));
  }

  /** A misspelt field is refused, since the batch would then pass without what it meant to say. */
  private void declare(HttpCall call) throws IOException, InterruptedException {
    String batch = call.name("batch");
    JsonNode body = call.json(JsonNode.class, MOST_BYTES);
    if (body == null
        || !body.isObject()
        || body.propertyStream()
            .anyMatch(it -> !Set.of("runs", "line", "base").contains(it.getKey()))) {
      throw new HttpProblem(400, FORM);
    }
    JsonNode size = body.path("runs");
    if (body.hasNonNull("runs") && !(size.isInt() && size.asInt() > 0)) {
      throw new HttpProblem(400, "runs must be a whole number from 1 to " + Integer.MAX_VALUE);
    }
    Integer runs = size.isInt() ? size.asInt() : null;
    var baseline = new Baseline(name(body, "line"), name(body, "base"), null);
    boolean created = batches.declare(call.asSent(), batch, baseline, runs);
    call.reply(created ? 201 : 200, batches.describe(batch, 0));
  }

  private static String name(JsonNode body, String field) {
    String name = body.path(field).textValue();
    if (body.hasNonNull(field) && (name == null || !NameRule.isValid(name))) {
      throw new HttpProblem(400, field + " must match " + NameRule.RULE);
    }
    return name;
  }

  private void summary(HttpCall call) throws IOException, InterruptedException {
    int limit = call.limit(Integer.MAX_VALUE);
    GateRoutes.reply(call, batches.summary(call.name("batch"), call.name("suite"), limit));
  }
}

package io.cutcheck.cluster.http;

import static io.cutcheck.cluster.http.GateRoutes.answering;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.gate.issues.IssueService;
import io.cutcheck.cluster.peer.HttpJson;
import java.io.IOException;

/**
 * {@code /v1/suites/{suite}/issues}: listing them as of the latest batch, resolving, muting and
 * merging.
 */
record IssueRoutes(IssueService issues) {
  private static final String LIST = "/v1/suites/{suite}/issues";
  private static final String ONE = LIST + "/{issue}";
  private static final int LONGEST_NOTE = 1000;
  private static final int MOST_RUNS = 1000;
  private static final int MOST_BYTES = 16 << 10;

  /** What a person sends. Only a merge has {@code into}, and only a resolution a line. */
  private record Triage(String into, String note, boolean anyCause, String line) {}

  /** A misspelt "line" would resolve an issue on every line. */
  private static final ObjectReader STRICT =
      HttpJson.MAPPER
          .readerFor(Triage.class)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  void addTo(Routes routes) {
    routes.listing(
        LIST,
        answering(
            call ->
                GateRoutes.reply(
                    call, issues.list(suite(call), call.caller().prefixes(), call.limit(500)))));
    routes.listing(
        ONE,
        answering(
            call ->
                GateRoutes.reply(
                    call,
                    issues.describe(suite(call), call.name("issue"), call.caller().prefixes()))));
    routes.listing(ONE + "/origin", answering(this::origin));
    routes.put(ONE + "/resolve", answering(this::resolve));
    routes.put(ONE + "/mute", answering(this::mute));
    routes.delete(ONE + "/mute", answering(this::unmute));
    routes.put(ONE + "/merge", answering(this::merge));
    routes.delete(ONE + "/merge", answering(this::unmerge));
  }

  private void origin(HttpCall call) throws IOException, InterruptedException {
    int limit = Math.min(MOST_RUNS, call.limit(MOST_RUNS));
    GateRoutes.reply(
        call, issues.origin(suite(call), call.name("issue"), call.caller().prefixes(), limit));
  }

  private void resolve(HttpCall call) throws IOException, InterruptedException {
    String line = triage(call).line();
    issues.resolve(call.asSent(), suite(call), call.name("issue"), line);
    call.replyEmpty();
  }

  private void mute(HttpCall call) throws IOException, InterruptedException {
    Triage triage = triage(call);
    issues.mute(call.asSent(), suite(call), call.name("issue"), triage.note(), triage.anyCause());
    call.replyEmpty();
  }

  private void unmute(HttpCall call) throws IOException, InterruptedException {
    issues.unmute(call.asSent(), suite(call), call.name("issue"));
    call.replyEmpty();
  }

  private void merge(HttpCall call) throws IOException, InterruptedException {
    Triage triage = triage(call);
    if (triage.into() == null) {
      throw new HttpProblem(
          400, "the body must be like {\"into\": \"1f0c9a33\", \"note\": \"why\"}");
    }
    issues.merge(call.asSent(), suite(call), call.name("issue"), triage.into(), triage.note());
    call.replyEmpty();
  }

  private void unmerge(HttpCall call) throws IOException, InterruptedException {
    issues.unmerge(call.asSent(), suite(call), call.name("issue"));
    call.replyEmpty();
  }

  private static String suite(HttpCall call) {
    return SuiteVersion.bareName(call.name("suite"));
  }

  private static Triage triage(HttpCall call) throws IOException {
    byte[] body = call.bytes(MOST_BYTES);
    Triage triage =
        body.length == 0 ? new Triage(null, null, false, null) : HttpCall.json(STRICT, body);
    if (triage.note() != null && triage.note().length() > LONGEST_NOTE) {
      throw new HttpProblem(400, "a note may have " + LONGEST_NOTE + " characters");
    }
    return triage;
  }
}

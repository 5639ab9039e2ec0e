package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.query.Json;
import io.cutcheck.query.Report;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Refuses the uploads and gates of the clients of releases before 4.0, which have false passes of
 * their own.
 *
 * <p>They never said who they are, and have the user agent of any program in their language. So
 * each is known by a habit that the manual never asked of anybody. Those releases can't change, so
 * neither does this list. A program that shares a habit is let in by {@link ApiHeaders#API}.
 */
public final class OlderClients implements Routes.Filter {
  /** Those releases needed Java 25. */
  private static final Pattern JDK = Pattern.compile("Java-http-client/(2[5-9]|[3-9]\\d)\\b.*");

  private static final List<String> NEVER_SENT_BY_JAVA =
      List.of("accept", "content-type", "expect", "upgrade");

  /** Both clients of 3.1 cut the hashes to these lengths. */
  private static final Pattern ORIGIN =
      Pattern.compile("(^|&)origin=[0-9a-f]{8}\\.[0-9a-f]{12}\\.[0-9a-f]{7}\\b");

  private static final Pattern ESCAPED_VERSION = Pattern.compile("(^|&)suite=[^&]*%40");

  /** The mode, no owner, the size and no time, as Commons Compress has written them for us. */
  private static final Pattern PACKED_BY_CUTCHECK =
      Pattern.compile("(?s).{100}0100644 0000000 0000000 .{12}00000000000 ");

  private static final int TAR_HEADER_BYTES = 148;

  private static final List<String> ORDER_OF_PYTHON =
      List.of("cutcheck-sent-at", "content-type", "content-length");

  private static final Pattern FIRST_UPLOAD = Pattern.compile("suite=[^&]+(&batch=[^&]+)?");

  private static final Pattern FIRST_POLL = Pattern.compile("wait=(0|30)(&proofs=true)?");

  static HttpProblem refusal() {
    return new HttpProblem(
        400,
        "upgrade this client to cutcheck 4.0 or later: older ones can pass what should fail, so the"
            + " cluster refuses them. A program of your own gets in with the header \"%s: %d\""
                .formatted(ApiHeaders.API, ApiHeaders.API_VERSION));
  }

  @Override
  public void handle(Routes.Route route, HttpCall call, Routes.Handler next)
      throws IOException, InterruptedException {
    if (call.requestHeader(ApiHeaders.API).isEmpty()) {
      if (isOlderGate(route, call)) {
        throw refusal();
      }
      if (route.uploads() && (isOlderJavaUpload(call) || isOlderPythonUpload(call))) {
        call.markAsOlderClients(); // Its route refuses it, since its batch must hear of that.
      }
    }
    next.handle(call);
  }

  /**
   * Before 2.1, {@code submit} with no runs passed a batch that has rejections, by the calls of any
   * Java program. But it reads each report, and fails on a statistic that is written with a
   * fraction. That is still an integer to a schema, and reports may always have had more
   * statistics.
   */
  static Json unreadableToOlderSubmit(HttpCall call, Report report) {
    if (call.requestHeader(ApiHeaders.API).isPresent()
        || !isJava(call)
        || !FIRST_POLL.matcher(call.rawQuery()).matches()) {
      return report;
    }

    return json -> {
      json.writeStartObject();
      report.writeKeys(json);
      json.writeObjectFieldStart("stats");
      for (var stat : report.stats().entrySet()) {
        json.writeNumberField(stat.getKey(), stat.getValue());
      }
      json.writeNumberField("api", (double) ApiHeaders.API_VERSION);
      json.writeEndObject();
      json.writeEndObject();
    };
  }

  /**
   * The uploads of 1.0 are known only by their whole tar. One that it was given ready-made lacks
   * nothing.
   */
  static void refuseFirstRelease(HttpCall call, ReceivedUpload tar) throws IOException {
    if (call.requestHeader(ApiHeaders.API).isEmpty()
        && isJava(call)
        && FIRST_UPLOAD.matcher(call.rawQuery()).matches()
        && tar.peek(FirstReleaseTar::isOne)) {
      throw refusal();
    }
  }

  /** It had a body that means nothing. */
  private static boolean isOlderGate(Routes.Route route, HttpCall call) {
    return route.writes()
        && route.pattern().endsWith("/gate")
        && call.length() == "{}".length()
        && isJava(call);
  }

  private static boolean isOlderJavaUpload(HttpCall call) throws IOException {
    if (!isJava(call)) {
      return false;
    }
    boolean mayBeOurs =
        call.requestHeader(ApiHeaders.SENT_AT).isPresent()
            || ESCAPED_VERSION.matcher(call.rawQuery()).find();
    return ORIGIN.matcher(call.rawQuery()).find()
        || mayBeOurs
            && PACKED_BY_CUTCHECK
                .matcher(new String(call.peek(TAR_HEADER_BYTES), ISO_8859_1))
                .matches();
  }

  private static boolean isOlderPythonUpload(HttpCall call) {
    return agent(call).startsWith("Python-urllib/")
        && call.requestHeader("Content-Type").orElse("").equals("application/x-tar")
        && (ORIGIN.matcher(call.rawQuery()).find()
            || Collections.indexOfSubList(call.requestHeaderNames(), ORDER_OF_PYTHON) >= 0);
  }

  private static boolean isJava(HttpCall call) {
    return JDK.matcher(agent(call)).matches()
        && Collections.disjoint(call.requestHeaderNames(), NEVER_SENT_BY_JAVA);
  }

  private static String agent(HttpCall call) {
    return call.requestHeader("User-Agent").orElse("");
  }
}

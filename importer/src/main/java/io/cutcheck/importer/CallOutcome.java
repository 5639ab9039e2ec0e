package io.cutcheck.importer;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** How a call ended, by the attributes of each version of the semantic conventions. */
enum CallOutcome {
  ANSWERED,
  /** It was cancelled, timed out, or was only told that its request is accepted. */
  LEFT_EARLY,
  UNKNOWN;

  private static final List<String> HTTP = List.of("http.response.status_code", "http.status_code");
  private static final List<String> RPC =
      List.of(
          "rpc.status_code",
          "rpc.response.status_code",
          "rpc.grpc.status_code",
          "rpc.connect_rpc.error_code",
          "grpc.status_code",
          "grpc.status");
  private static final Set<String> RPC_LEFT_EARLY =
      Set.of("1", "cancelled", "canceled", "4", "deadline_exceeded", "deadlineexceeded");

  /** Any other value of the attribute "error" tells of one: Zipkin's is the message. */
  private static final Set<String> NO_ERROR = Set.of("false", "0", "");

  static CallOutcome of(Map<String, Object> attributes) {
    // Browsers report a request that was aborted with the status 0.
    if (values(attributes, HTTP).anyMatch(Set.of("202", "0")::contains)
        || values(attributes, RPC).anyMatch(RPC_LEFT_EARLY::contains)) {
      return LEFT_EARLY;
    }
    return values(attributes, HTTP).findAny().isPresent()
            || values(attributes, RPC).anyMatch(Set.of("0", "ok")::contains)
        ? ANSWERED
        : UNKNOWN;
  }

  /** Whether the span fails as those of OpenTracing, Jaeger and Zipkin do, which have no status. */
  static boolean isMarkedAsError(Map<String, Object> attributes) {
    return values(attributes, List.of("error")).anyMatch(value -> !NO_ERROR.contains(value))
        || values(attributes, List.of("otel.status_code")).anyMatch("error"::equals);
  }

  private static Stream<String> values(Map<String, Object> attributes, List<String> keys) {
    return keys.stream()
        .map(attributes::get)
        .filter(Objects::nonNull)
        .map(value -> AttributeVariables.asInteger(value).toString().toLowerCase(Locale.ROOT));
  }
}

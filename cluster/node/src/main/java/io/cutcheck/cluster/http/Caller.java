package io.cutcheck.cluster.http;

import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.security.Role;
import io.cutcheck.view.issues.Issue;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Whose call it is.
 *
 * @param name that of a named token, or of a token file; empty where the cluster has no tokens
 */
record Caller(String name, Role role, Prefixes prefixes) {
  /** The calls that name nothing in their path, and keep to a caller's prefixes by themselves. */
  private static final Set<String> FILTERED =
      Set.of("/v1/runs", "/v1/batches", "/v1/suites", "/v1/trail", "/v1/cluster/position");

  /** Fails unless the role allows the route, and the prefixes every name in the call's URL. */
  void requireAllowed(Routes.Route route, HttpCall call) {
    if (!role.includes(route.role())) {
      throw new HttpProblem(
          403,
          "this token does not allow that; it takes %s, or a named token with that role"
              .formatted(Credentials.tokenName(route.role())));
    }
    if (prefixes.equals(Prefixes.ANY)) {
      return;
    }
    List<String> inPath =
        Stream.of("run", "batch", "suite")
            .map(call::uncheckedName)
            .filter(Objects::nonNull)
            .toList();
    if (inPath.isEmpty() && !FILTERED.contains(route.pattern())) {
      requireWholeCluster();
    }
    call.batch().ifPresent(this::requireOwn);
    Optional.ofNullable(call.uncheckedName("batch")).ifPresent(this::requireOwn);
    // An upload's route looks at its other names, since its batch must hear of a refusal.
    if (!route.uploads()) {
      inPath.forEach(this::requireOwn);
      call.parameter("suite").ifPresent(this::requireOwn);
      // In a listing it is a time, and elsewhere a batch.
      call.parameter("since").filter(_ -> !inPath.isEmpty()).ifPresent(this::requireOwn);
    }
  }

  /** Nobody is, where the cluster has no tokens. */
  boolean isReadOnly() {
    return role == Role.READ && !name.isEmpty();
  }

  void requireOwn(String name) {
    if (Issue.HIDDEN.equals(name) && !prefixes.cover(name)) {
      throw new HttpProblem(
          403,
          limit()
              + ", and the batch was also asked another's; give --suite, or use a token that may"
              + " read all its suites");
    }
    if (!prefixes.cover(name)) {
      throw new HttpProblem(403, "%s, unlike %.200s".formatted(limit(), name));
    }
  }

  HttpProblem foreignUpload(String run) {
    return new HttpProblem(403, "%s, unlike %s; submit has --run-prefix".formatted(limit(), run));
  }

  /** For what is not any one team's. */
  void requireWholeCluster() {
    if (!prefixes.equals(Prefixes.ANY)) {
      throw new HttpProblem(403, limit() + "; this call takes a token without prefixes");
    }
  }

  private String limit() {
    return "the token %s is only for runs, batches and suites whose names begin with %s"
        .formatted(name, String.join(" or ", prefixes.all()));
  }
}

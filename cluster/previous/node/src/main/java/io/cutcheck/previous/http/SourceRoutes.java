package io.cutcheck.previous.http;

import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.previous.s3.SourceBuckets;
import io.cutcheck.cluster.security.Role;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** {@code /v1/sources}: what lies in the buckets from which runs may be fetched. */
public record SourceRoutes(SourceBuckets sources) {
  public void addTo(Routes routes) {
    routes.add("GET", "/v1/sources", Role.WRITE, this::list);
  }

  private void list(HttpCall call) throws IOException {
    S3Location folder =
        location(call, "folder")
            .orElseThrow(() -> new HttpProblem(400, "give folder=s3://BUCKET/FOLDER"));
    try {
      call.reply(200, Map.of("entries", sources.entries(folder)));
    } catch (SourceBuckets.NotAllowed e) {
      throw new HttpProblem(403, e.getMessage());
    }
  }

  static Optional<S3Location> location(HttpCall call, String parameter) {
    try {
      return call.parameter(parameter).map(S3Location::parse);
    } catch (IllegalArgumentException e) {
      throw new HttpProblem(400, e.getMessage());
    }
  }
}

package io.cutcheck.cluster.gate.batch;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.batch.Rejection;

/** A rejection as clients see it, with the first of its problems. */
public record RejectedUpload(String run, JsonNode problem) {
  public static RejectedUpload of(Rejection rejection) {
    return new RejectedUpload(rejection.name(), rejection.problem());
  }

  public String inWords() {
    String line = problem.has("line") ? ":" + problem.get("line").asText() : "";
    String place = problem.has("file") ? problem.get("file").asText() + line + ": " : "";
    return place + problem.path("message").asText() + " (" + problem.path("code").asText() + ")";
  }
}

package io.cutcheck.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.client.ClusterClient;
import io.cutcheck.cluster.client.QueryString;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.RunTags;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Finds a run's tags. No report has them, since each batch may give a run its own. */
public interface TagSource {
  /** None if they can't be read: the verdicts stand without them. */
  Map<String, String> tagsOf(String run, Optional<RunSource> logs);

  static TagSource ofManifests(Limits limits) {
    return (_, logs) -> {
      try {
        return logs.isEmpty() ? Map.of() : RunTags.of(logs.get(), limits);
      } catch (IOException | RejectedRun unreadable) {
        return Map.of();
      }
    };
  }

  /** Those that {@code submit} has sent. The batch may be null. */
  static TagSource ofUploads(
      ClusterClient cluster, String batch, Map<String, String> given, Limits limits) {
    return (run, logs) -> {
      var tags =
          new TreeMap<>(
              logs.isPresent()
                  ? ofManifests(limits).tagsOf(run, logs)
                  : stored(cluster, batch, run));
      tags.putAll(given);
      return tags;
    };
  }

  private static Map<String, String> stored(ClusterClient cluster, String batch, String run) {
    var query = new QueryString().add("batch", batch).add("prefix", run).add("limit", 1);
    try {
      JsonNode first = cluster.get("/v1/runs" + query.add("details", true)).at("/details/0");
      var tags = new TreeMap<String, String>();
      first.path("tags").forEachEntry((key, value) -> tags.put(key, value.asText()));
      return first.path("run").asText().equals(run) ? tags : Map.of();
    } catch (IOException unreadable) {
      return Map.of();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Map.of();
    }
  }
}

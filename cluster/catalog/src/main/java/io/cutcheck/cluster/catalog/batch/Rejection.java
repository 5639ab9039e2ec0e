package io.cutcheck.cluster.catalog.batch;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.List;

/**
 * An upload that was meant for a batch and is not in it. The batch does not pass while it has one.
 *
 * @param name the run's, or one of the labels that {@link Rejections} makes
 * @param problem the first, with its {@code code} and {@code message}
 * @param time of day, for people only
 * @param origins of the uploads that were refused under this name, as far as they are known
 * @param outcome for a replaced member, the hash of the results that make up for it; or null
 */
public record Rejection(
    String name,
    JsonNode problem,
    String time,
    long setAt,
    List<UploadOrigin> origins,
    String outcome) {
  public Rejection {
    origins = origins == null ? List.of() : List.copyOf(origins);
  }

  public Rejection(String name, JsonNode problem, String time, long setAt) {
    this(name, problem, time, setAt, List.of(), null);
  }

  Rejection named(String label) {
    return new Rejection(label, problem, time, setAt, origins, outcome);
  }
}

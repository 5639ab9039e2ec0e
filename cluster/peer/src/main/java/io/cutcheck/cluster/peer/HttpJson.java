package io.cutcheck.cluster.peer;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;

/** How values are written as JSON over HTTP, both to clients and between nodes. */
public final class HttpJson {
  /** Keys are in snake case. Unknown ones are ignored, since a newer node may send them. */
  public static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private HttpJson() {}
}

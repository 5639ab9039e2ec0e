package io.cutcheck.cluster.client;

import java.util.Map;
import java.util.StringJoiner;

/** The parameters of a URL, from the question mark on. */
public final class QueryString {
  private final StringJoiner parameters = new StringJoiner("&", "?", "").setEmptyValue("");

  /** Leaves out a null value. */
  public QueryString add(String key, Object value) {
    if (value != null) {
      parameters.add(key + "=" + ClusterClient.escape(value.toString()));
    }
    return this;
  }

  public QueryString addTags(Map<String, String> tags) {
    tags.forEach((key, value) -> add("tag", key + "=" + value));
    return this;
  }

  @Override
  public String toString() {
    return parameters.toString();
  }
}

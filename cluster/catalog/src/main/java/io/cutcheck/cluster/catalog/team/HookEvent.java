package io.cutcheck.cluster.catalog.team;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * Something that hooks are told of.
 *
 * @param subject tells it from its batch's other events of this type
 * @param data what the receiver gets
 */
public record HookEvent(String type, String subject, JsonNode data) {
  public static final String ISSUE_REPORTED = "issue.reported";
  public static final String ISSUE_GONE = "issue.gone";
  public static final String BATCH_ENDED = "batch.ended";
  public static final List<String> TYPES = List.of(ISSUE_REPORTED, ISSUE_GONE, BATCH_ENDED);
}

package io.cutcheck.cluster.catalog.team;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.catalog.Table;

/**
 * An event that a hook has yet to acknowledge. It is written in the block of its cause.
 *
 * @param dueAt the cluster's clock at the next attempt
 */
public record OutboxRow(
    long id, String hook, String event, JsonNode body, int attempts, long dueAt) {
  /** By hook and id. */
  public static final Table<OutboxRow> TABLE = new Table<>("outbox", OutboxRow.class);
}

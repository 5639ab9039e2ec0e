package io.cutcheck.cluster.catalog.team;

import io.cutcheck.cluster.catalog.Table;
import java.net.URI;
import java.util.List;

/**
 * Where events are sent.
 *
 * @param secret signs each delivery
 * @param events the kinds that it gets
 * @param setAt the block that last set it
 */
public record HookRow(
    String name, URI url, String format, String secret, List<String> events, long setAt) {
  /** By name. */
  public static final Table<HookRow> TABLE = new Table<>("hook", HookRow.class);
}

package io.cutcheck.cluster.catalog.team;

import io.cutcheck.cluster.catalog.Table;
import java.util.List;

/**
 * A named token. The token itself is never stored.
 *
 * @param role {@code read}, {@code write} or {@code admin}
 * @param prefixes the names that it may touch begin with one of these
 * @param setAt the block that last set it
 */
public record TokenRow(String name, String sha256, String role, List<String> prefixes, long setAt) {
  /** By name. */
  public static final Table<TokenRow> TABLE = new Table<>("token", TokenRow.class);
}

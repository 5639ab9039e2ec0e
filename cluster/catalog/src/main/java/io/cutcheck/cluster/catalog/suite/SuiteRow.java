package io.cutcheck.cluster.catalog.suite;

import io.cutcheck.cluster.common.Sha256;
import java.nio.charset.StandardCharsets;

/**
 * A version of a suite, but for its text.
 *
 * @param version its exact name
 * @param id later versions have larger ones
 * @param hash that of its text. Null if a release before 4.1 has written the row
 */
public record SuiteRow(String version, long id, int questions, String hash) {
  public static String hashOf(String text) {
    return Sha256.of(text.getBytes(StandardCharsets.UTF_8)).hash();
  }
}

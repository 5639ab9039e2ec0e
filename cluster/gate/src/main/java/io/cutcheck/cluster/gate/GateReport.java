package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.view.digest.BatchDigest;
import java.util.List;

/**
 * All that {@code --fail-on-new} prints, exits with and records, from one reading of a batch.
 *
 * @param excused the failures that are old or muted
 * @param night what the caller sends back once it has reported the rest; null without a line
 */
public record GateReport(BatchDigest digest, String markdown, List<Excuse> excused, Night night) {
  /**
   * One fingerprint that raises no alarm.
   *
   * @param note that of its issue's mute, or null
   */
  public record Excuse(
      String question, String key, String issue, boolean muted, String note, String link) {}

  /**
   * With the digest as its reader may see it.
   *
   * @param owner null, or whose issues the text lists
   */
  public GateReport showing(BatchDigest shown, String owner, String site) {
    return new GateReport(shown, shown.markdown(site, owner), excused, night);
  }
}

package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.view.digest.BatchDigest;
import java.util.List;

/**
 * All that {@code --fail-on-new} prints, exits with and records, from one reading of a batch.
 *
 * @param excused the failures that are old or muted
 * @param night what the caller sends back once it has reported the rest; null without a line
 * @param stored whether the batch now knows of this gate, so that its page shows nothing better
 * @param link to the page with this answer, stored or not
 */
public record GateReport(
    BatchDigest digest,
    String markdown,
    List<Excuse> excused,
    Night night,
    boolean stored,
    String link) {
  /**
   * One fingerprint that raises no alarm.
   *
   * @param note that of its issue's mute, or null
   */
  public record Excuse(
      String question, String key, String issue, boolean muted, String note, String link) {}

  /** Only its text changes, so the gate's answer can't. */
  public GateReport forOwner(String owner, String site) {
    return new GateReport(digest, digest.markdown(site, owner), excused, night, stored, link);
  }
}

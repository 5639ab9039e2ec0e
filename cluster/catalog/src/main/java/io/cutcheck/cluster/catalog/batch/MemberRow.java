package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.run.Tags;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A run in one batch.
 *
 * @param tarHash that of the stored run
 * @param setAt the block of its last upload to this batch
 * @param tags those that this batch was sent
 * @param warnings those of a repeated upload, which no report has
 * @param sent has nothing if 3.0 wrote the row
 */
public record MemberRow(
    String run,
    long runId,
    String tarHash,
    int events,
    boolean expired,
    long setAt,
    Tags tags,
    List<String> warnings,
    Sent sent) {
  /**
   * What this batch was last sent.
   *
   * @param tarHash null unless the stored run has the same logs in another tar
   * @param origins those that its own name has come from, the earliest first
   * @param digest that of the events, or null. It is {@link #UNREAD} while the run is not validated
   */
  public record Sent(String tarHash, List<UploadOrigin> origins, String digest) {
    static final String UNREAD = "";

    public Sent {
      origins = Objects.requireNonNullElse(origins, List.of());
    }

    /** Whether 3.1 has taken the digest. One of events has a prefix. */
    public boolean hasTextDigest() {
      return digest != null && digest.matches("[0-9a-f]{64}");
    }
  }

  public MemberRow {
    sent = Objects.requireNonNullElse(sent, new Sent(null, null, null));
  }

  /** One of which only the stored run is known. */
  public MemberRow(
      String run,
      long runId,
      String tarHash,
      int events,
      boolean expired,
      long setAt,
      Tags tags,
      List<String> warnings) {
    this(run, runId, tarHash, events, expired, setAt, tags, warnings, null);
  }

  /** Those that are known to have its logs. */
  public Stream<String> tars() {
    return Stream.of(tarHash, sent.tarHash).filter(Objects::nonNull);
  }

  MemberRow withWarnings(List<String> all) {
    return new MemberRow(run, runId, tarHash, events, expired, setAt, tags, all, sent);
  }

  MemberRow validated(int count, String digest) {
    Sent known =
        Sent.UNREAD.equals(sent.digest) ? new Sent(sent.tarHash, sent.origins, digest) : sent;
    return new MemberRow(run, runId, tarHash, count, expired, setAt, tags, warnings, known);
  }

  MemberRow afterExpiry() {
    return new MemberRow(run, runId, tarHash, events, true, setAt, tags, warnings, sent);
  }
}

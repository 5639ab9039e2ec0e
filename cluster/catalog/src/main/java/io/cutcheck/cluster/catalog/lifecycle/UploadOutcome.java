package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.run.RunRow;

/**
 * What became of one run of an {@link Upload}.
 *
 * @param run the one that has the name now, or null
 * @param check the one that the upload asked for, or null
 * @param suiteId that of the check's version
 * @param why for {@link Kind#REFUSED}
 */
public record UploadOutcome(Kind kind, RunRow run, CheckRow check, long suiteId, String why) {
  /** Only the first two acknowledge the upload. */
  public enum Kind {
    CREATED,
    SAME,
    /** The node compares its logs with that run's, and tries again if they are the same. */
    NAME_TAKEN,
    /** The run that it repeats has gone, or has lost its logs. The node must store its own. */
    NEEDS_LOGS,
    NO_SUITE,
    /** Its batch has runs from the same place. The node must send the digest of its logs. */
    NEEDS_DIGEST,
    /** It may join its batch only as a validated run. Nothing of it is recorded. */
    NEEDS_VALIDATION,
    /** For now, as by a {@link Refusal}. */
    REFUSED
  }

  public boolean acknowledges() {
    return kind == Kind.CREATED || kind == Kind.SAME;
  }

  static UploadOutcome of(Kind kind, RunRow run) {
    return new UploadOutcome(kind, run, null, 0, null);
  }

  static UploadOutcome refused(String why) {
    return new UploadOutcome(Kind.REFUSED, null, null, 0, why);
  }
}

package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.run.Tags;
import java.util.List;

/**
 * A run in one batch.
 *
 * @param tarHash that of the stored run
 * @param setAt the block of its last upload to this batch
 * @param tags those that this batch was sent
 * @param warnings those of a repeated upload, which no report has
 */
public record MemberRow(
    String run,
    long runId,
    String tarHash,
    int events,
    boolean expired,
    long setAt,
    Tags tags,
    List<String> warnings) {
  MemberRow afterExpiry() {
    return new MemberRow(run, runId, tarHash, events, true, setAt, tags, warnings);
  }
}

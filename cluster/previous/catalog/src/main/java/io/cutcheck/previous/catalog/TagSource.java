package io.cutcheck.previous.catalog;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The call that has set a tag. After restores the same logs may have had several first uploads,
 * which a rebuild merges in any order. So a value that it takes from another of them keeps this.
 *
 * @param run the nonce of the record that the call has written
 * @param call its token, or null for a first upload that knew of no lost one
 * @param time of day, in milliseconds
 * @param repeated false for a first upload
 */
public record TagSource(long run, Long call, long time, boolean repeated) {
  /** Null if the record lacks the tag, or an older version may have set it. */
  static TagSource of(RunRecord record, String key) {
    Acknowledgements acks = record.acks();
    if (acks == null || !record.annotations().tags().containsKey(key)) {
      return null;
    }
    if (acks.sources().containsKey(key)) {
      return acks.sources().get(key);
    }
    if (acks.tags().get(key) instanceof Long token) {
      return acks.times().get(token) instanceof Long time
          ? new TagSource(record.nonce(), token, time, true)
          : firstUpload(record, token);
    }
    return record.origin() == record.nonce() ? firstUpload(record, null) : null;
  }

  private static TagSource firstUpload(RunRecord record, Long token) {
    try {
      return new TagSource(
          record.nonce(), token, Instant.parse(record.uploaded()).toEpochMilli(), false);
    } catch (DateTimeParseException undated) {
      return null;
    }
  }

  /** Shows that the upload with that nonce or token came when the run was known to be lost. */
  static long tokenAfter(long lost, long upload) {
    return SharedRecords.idOf("after " + lost, Long.toString(upload));
  }

  boolean isKnownTo(RunRecord record) {
    return record.identities().contains(call == null ? run : call);
  }

  /** The clocks decide only between two calls of which each knew of the other's run. */
  boolean isAfter(TagSource other, List<Long> tokens) {
    return knowsOf(other.run, tokens)
        && (!other.knowsOf(run, tokens) || repeated && (!other.repeated || time > other.time));
  }

  private boolean knowsOf(long other, List<Long> tokens) {
    return call != null
        && (other == run
            || LongStream.of(other, ~other)
                .flatMap(lost -> LongStream.of(tokenAfter(lost, run), tokenAfter(lost, call)))
                .anyMatch(tokens::contains));
  }
}

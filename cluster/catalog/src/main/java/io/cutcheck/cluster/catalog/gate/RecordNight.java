package io.cutcheck.cluster.catalog.gate;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.call.Call;
import java.util.List;
import java.util.Optional;

/**
 * Records what the gate has reported, as a night of its batch's line. It answers with the night's
 * number, or with null if that batch is gone or has no line.
 *
 * @param suite a bare name
 * @param mutes what the line's earlier nights tell of mutes, and is not yet stored
 * @param checkpoint null unless one is due
 */
public record RecordNight(
    Call call, String suite, Night night, List<MuteOnLine> mutes, LineCheckpoint checkpoint)
    implements Command<RecordNight.Recorded> {
  /** Where the night stands. */
  public record Recorded(String line, long night) {}

  @Override
  public Recorded apply(Transaction tx) {
    Optional<String> line =
        BatchTable.BATCHES
            .get(tx, night.batch())
            .filter(batch -> batch.id() == night.batchId())
            .map(batch -> batch.declared().line());
    if (line.isEmpty()) {
      return null;
    }
    BatchTable.touch(tx, call, BatchTable.BATCHES.get(tx, night.batch()).orElseThrow());
    IssueTable.join(
        tx,
        suite,
        night
            .seen()
            .collect(
                groupingBy(Night.Reported::issue, mapping(Night.Reported::fingerprint, toList()))));
    mutes.forEach(mute -> mute.store(tx, suite, line.get()));
    if (checkpoint != null) {
      checkpoint.store(tx, suite, line.get());
    }
    return new Recorded(line.get(), NightTable.record(tx, suite, line.get(), night));
  }
}

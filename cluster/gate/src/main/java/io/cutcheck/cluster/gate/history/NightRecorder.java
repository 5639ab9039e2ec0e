package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.Bug;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.gate.RecordNight;
import io.cutcheck.cluster.common.Unavailable;
import java.util.LinkedHashSet;
import java.util.List;

/** Stores a night with the bugs that it closes, and with what is to be kept of earlier nights. */
public record NightRecorder(Catalog catalog, String suite, String line) {
  /** Null if the night's batch is gone or has no line. */
  public RecordNight.Recorded record(Call call, Night night) throws Unavailable {
    ReadRecords.Records records = catalog.read(new ReadRecords(suite, line, night.batchId()));
    RecordedLine earlier = records.line();
    var known = new KnownIssues(records.issues());
    var closes = new LinkedHashSet<Bug>(new LineBugs(earlier, known).closedBy(night));
    if (earlier.nights().stream().anyMatch(it -> it.batch().equals(night.batch()))) {
      // What its earlier attempts have opened is hidden from this batch, but not from later ones.
      RecordedLine all = catalog.readRecent(new ReadRecords(suite, line, 0)).line();
      closes.addAll(new LineBugs(all.before(earlier.nextNumber()), known).closedBy(night));
    }
    return catalog.execute(
        new RecordNight(
            call,
            suite,
            night.closing(List.copyOf(closes)),
            earlier.unstoredMutes(night, known),
            earlier.nextCheckpoint(known).orElse(null)));
  }
}

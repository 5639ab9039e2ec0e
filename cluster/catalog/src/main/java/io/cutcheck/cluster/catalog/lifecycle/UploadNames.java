package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.UploadOrigin;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Holds an upload against the name that its client sent, and every name that its run may have had
 * in its batch. A late copy of a call may be given another name than the first was.
 */
final class UploadNames {
  private UploadNames() {}

  /**
   * The last block that deleted a run which this upload may be a copy of, or zero.
   *
   * @param batch or null
   * @param run the name that the node has chosen
   */
  static long deletedAt(Rows rows, Call call, String batch, String run) {
    long last =
        of(rows, call, batch, run).stream().mapToLong(it -> deletedAt(rows, it)).max().orElse(0);
    return batch == null || call.origin() == null
        ? last
        : Math.max(last, Tombstones.at(rows, placeKey(batch, call.origin())));
  }

  /** The names that the run has, was sent under, or may have been given before. */
  static Set<String> of(Rows rows, Call call, String batch, String run) {
    var names = new TreeSet<>(List.of(run, Objects.requireNonNullElse(call.name(), run)));
    if (batch != null && call.name() != null) {
      // A longer name is given only while the one before it is taken.
      NameRule.allQualified(call.name(), batch)
          .takeWhile(name -> deletedAt(rows, name) > 0 || RunTable.RUNS.has(rows, name))
          .forEach(names::add);
    }
    return names;
  }

  private static long deletedAt(Rows rows, String run) {
    return Tombstones.at(rows, RunTable.RUNS.key(run));
  }

  /** For a member that a client deletes. A link may have led to it under any name. */
  static void noteDeletion(Transaction tx, String batch, String run) {
    MemberTable.MEMBERS.get(tx, BatchTable.require(tx, batch).id(), run).stream()
        .flatMap(member -> member.sent().origins().stream())
        .forEach(origin -> Tombstones.note(tx, placeKey(batch, origin)));
  }

  private static Key placeKey(String batch, UploadOrigin origin) {
    return MemberTable.MEMBERS.key(batch, origin.place());
  }
}

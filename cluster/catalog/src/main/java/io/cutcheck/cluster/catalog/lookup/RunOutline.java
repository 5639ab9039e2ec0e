package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.Tags;
import java.util.List;
import java.util.SortedMap;

/**
 * A run as clients are shown it.
 *
 * @param holders the nodes that keep its logs; none in a bucket, or while the logs are lost
 */
public record RunOutline(
    String name,
    String uploaded,
    RunFacts facts,
    List<String> holders,
    List<String> batches,
    SortedMap<String, String> tags,
    boolean pinned) {
  static RunOutline of(Rows rows, RunRow run, Tags tags) {
    List<String> holders =
        run.isLost() ? List.of() : FileTable.locate(rows, run.logs()).file().replicas();
    return new RunOutline(
        run.name(),
        run.uploaded(),
        run.facts(),
        holders,
        run.batches(),
        tags.values(),
        run.isPinned());
  }
}

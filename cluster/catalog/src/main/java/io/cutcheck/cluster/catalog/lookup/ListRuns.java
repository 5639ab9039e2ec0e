package io.cutcheck.cluster.catalog.lookup;

import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import java.util.ArrayList;
import java.util.List;

/**
 * A page of the stored runs. It ends early where the answer would grow too large.
 *
 * @param after the page begins with the first name that sorts after it
 * @param counted whether to count all that match, also those on other pages
 */
public record ListRuns(RunFilter filter, String after, int limit, boolean details, boolean counted)
    implements Query<ListRuns.Page> {
  private static final int MOST_NAMES = 50_000;
  private static final int MOST_DETAILED_BYTES = 2 << 20;

  /**
   * @param outlines one for each name, if details were asked for
   * @param cut whether it has ended early, and more may follow within the limit
   */
  public record Page(long count, List<String> names, List<RunOutline> outlines, boolean cut) {}

  @Override
  public Page read(Rows rows) {
    List<String> names = filter.names(rows, after).limit(Math.min(limit, MOST_NAMES)).toList();
    long count = counted ? filter.count(rows) : 0;
    boolean cut = limit > MOST_NAMES && names.size() == MOST_NAMES;
    if (!details) {
      return new Page(count, names, List.of(), cut);
    }
    var outlines = new ArrayList<RunOutline>();
    for (int bytes = 0; outlines.size() < names.size() && bytes < MOST_DETAILED_BYTES; ) {
      RunRow run = RunTable.RUNS.get(rows, names.get(outlines.size())).orElseThrow();
      outlines.add(RunOutline.of(rows, run, filter.tagsOf(rows, run)));
      bytes += CatalogCodec.write(outlines.getLast()).length;
    }
    return new Page(
        count, names.subList(0, outlines.size()), outlines, cut || outlines.size() < names.size());
  }
}

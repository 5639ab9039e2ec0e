package io.cutcheck.cluster.store.cleanup;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileTable.Removal;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A page of one holder's removal rows, with the fence and the names of the same state.
 *
 * @param named the files among them that something still uses, by name
 */
public record RemovalPage(
    String storeId, long fence, List<Removal> rows, Map<String, FileRow> named) {
  static final int PAGE = 500;

  /**
   * Reads a page.
   *
   * @param after a file's name, or null for the first page
   */
  public record Read(String holder, String after) implements Query<RemovalPage> {
    @Override
    public RemovalPage read(Rows rows) {
      List<Removal> page =
          FileTable.REMOVALS
              .after(rows, after, holder)
              .limit(PAGE)
              .map(Table.Entry::value)
              .toList();
      return new RemovalPage(
          Terms.read(rows).storeId(),
          ClusterState.fence(rows),
          page,
          page.stream()
              .map(Removal::file)
              .flatMap(file -> FileTable.FILES.get(rows, file).stream())
              .collect(Collectors.toMap(FileRow::name, row -> row)));
    }
  }

  /** Null on the last page. */
  String next() {
    return rows.size() < PAGE ? null : rows.getLast().file();
  }
}

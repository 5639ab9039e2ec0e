package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileTable;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** Some files, in the order of their names. */
public record FilePage(List<FileRow> files) {
  public static final int SIZE = 500;

  /**
   * Reads those of one replica, or all if the holder is the bucket.
   *
   * @param after a name, or null for the first page
   */
  public record Read(String holder, String after) implements Query<FilePage> {
    @Override
    public FilePage read(Rows rows) {
      if (FileTable.BUCKET.equals(holder)) {
        return new FilePage(
            FileTable.FILES.after(rows, after).limit(SIZE).map(Table.Entry::value).toList());
      }
      return new FilePage(
          FileTable.BY_REPLICA
              .after(rows, after, holder)
              .limit(SIZE)
              .map(entry -> FileTable.FILES.get(rows, entry.text(1)).orElseThrow())
              .toList());
    }
  }

  /** Reads those of these files that the catalog has, in the order given. */
  public record ReadNamed(List<String> names) implements Query<List<FileRow>> {
    public static ReadNamed of(List<FileName> files) {
      return new ReadNamed(files.stream().map(FileName::toString).toList());
    }

    @Override
    public List<FileRow> read(Rows rows) {
      return names.stream().flatMap(name -> FileTable.FILES.get(rows, name).stream()).toList();
    }
  }

  /** The nodes that are replicas of some file, or have some to remove. It costs a seek for each. */
  public record ReadHolders() implements Query<List<String>> {
    @Override
    public List<String> read(Rows rows) {
      var nodes = new TreeSet<String>();
      for (Table<?> table : List.of(FileTable.BY_REPLICA, FileTable.REMOVALS)) {
        Key end = table.key().end();
        for (Optional<String> node = first(rows, table, table.key(), end);
            node.isPresent();
            node = first(rows, table, table.key(node.get()).end(), end)) {
          nodes.add(node.get());
        }
      }
      return List.copyOf(nodes);
    }

    private static Optional<String> first(Rows rows, Table<?> table, Key from, Key end) {
      return table.between(rows, from, end).findFirst().map(entry -> entry.text(0));
    }
  }

  /** Null on the last page. */
  public String next() {
    return files.size() < SIZE ? null : files.getLast().name();
  }
}

package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/**
 * Files that a forced rebuild forgot, and whose runs are beyond every node's present limits, or
 * valid only if 3.1 stored them. They may have been acknowledged, so they stay set aside until a
 * node can take them back.
 */
public final class OversizedLogs {
  /** By the file's folder and hash: the position of the rebuild. */
  private static final Table<Long> FILES = new Table<>("oversized-logs", Long.class);

  /** One such file, of which there may be copies under several names. */
  public record Entry(String folder, String hash, long rebuild) {}

  /** Says how an attempt to take the file's runs back has ended. */
  public record Note(Entry file, boolean tooLarge) implements Command<Void> {
    @Override
    public Void apply(Transaction tx) {
      if (tooLarge) {
        FILES.put(tx, file.rebuild, file.folder, file.hash);
      } else {
        FILES.delete(tx, file.folder, file.hash);
      }
      return null;
    }
  }

  /** Reads them all. */
  public record ReadAll() implements Query<List<Entry>> {
    @Override
    public List<Entry> read(Rows rows) {
      return FILES.scan(rows).map(it -> new Entry(it.text(0), it.text(1), it.value())).toList();
    }
  }

  private OversizedLogs() {}

  static boolean areAny(Rows rows) {
    return FILES.hasAny(rows);
  }

  static boolean areIn(Rows rows, String folder) {
    return FILES.hasAny(rows, folder);
  }
}

package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.StartupCommand;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.cluster.RebuildDoubt;
import java.util.Optional;

/**
 * How far each store has come with the runs that the last forced rebuild forgot. A store is a
 * node's disk, or the bucket. Until they are back it deletes no file that the catalog lacks, and
 * its node may not go, whatever an operator has accepted.
 */
public final class StoreReturns {
  /** The format level from which this is on record. Below it, no return counts as ended. */
  public static final int LEVEL = 4;

  /** By holder. */
  private static final Table<Note> NOTES = new Table<>("store-return", Note.class);

  /** Of one store's return. */
  public enum Stage {
    UNDER_WAY,
    /** All are back but some {@link OversizedLogs}. */
    SOME_KEPT,
    BACK
  }

  /** A holder's word, for the rebuild at that position. */
  public record Note(String holder, long rebuild, Stage stage) implements StartupCommand<Void> {
    @Override
    public Void apply(Transaction tx) {
      if (rebuild == RebuildDoubt.raisedAt(tx)) {
        NOTES.put(tx, this, holder);
      }
      return null;
    }
  }

  /** The position of the rebuild whose forgotten runs the holder has yet to return, or zero. */
  public record Owed(String holder) implements Query<Long> {
    @Override
    public Long read(Rows rows) {
      return stage(rows, holder).orElse(Stage.UNDER_WAY) == Stage.UNDER_WAY
          ? RebuildDoubt.raisedAt(rows)
          : 0;
    }
  }

  private StoreReturns() {}

  /** Empty if the holder has said nothing since the last forced rebuild. */
  public static Optional<Stage> stage(Rows rows, String holder) {
    long rebuild = RebuildDoubt.raisedAt(rows);
    return NOTES.get(rows, holder).filter(note -> note.rebuild == rebuild).map(Note::stage);
  }

  /** Whether it may have logs that no node can take back now. */
  public static boolean keepsLogs(Rows rows, String holder) {
    return OversizedLogs.areAny(rows) && stage(rows, holder).orElse(null) != Stage.BACK;
  }
}

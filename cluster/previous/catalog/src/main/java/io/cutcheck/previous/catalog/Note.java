package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.NameRule;
import java.util.List;
import java.util.Objects;

/**
 * A call that is in no manifest when it is answered. It is stored before the answer and never
 * changed, so that a rebuild can make the call again.
 *
 * @param name of the run or the batch
 * @param ids what the call was about. A deletion hits only what it has seen, so one that turns up
 *     late harms nothing that was acknowledged since
 * @param check a query's key
 * @param question its text
 * @param rejection an upload that a batch has refused
 * @param withBatch null unless a run went with its batch
 * @param olderVersions the {@link OlderVersions} mark at a deletion or a rejection, or null
 */
public record Note(
    Kind kind,
    String name,
    List<Long> ids,
    String check,
    String question,
    SharedRecords rejection,
    IndirectDeletion withBatch,
    Long olderVersions) {
  /** Which call it was. */
  public enum Kind {
    /** Its ids are the run's {@linkplain RunRecord#calls calls}. */
    RUN_DELETED,
    /** Its ids are those of the rejections that were mended, or of all that went with the batch. */
    BATCH_CLEARED,
    /** Its id is the run's nonce. */
    QUERY,
    /** Its ids are the rejection's. */
    REJECTION,
    /**
     * An {@linkplain OlderVersions older version} has had the run since a restore lost the deletion
     * that its id stands for.
     */
    DELETION_DOUBTED
  }

  public Note {
    Objects.requireNonNull(kind);
    NameRule.require(name);
    ids = List.copyOf(ids);
  }

  /** Whether it is the {@linkplain BatchDeletionNotes decision} to delete a batch. */
  public boolean beginsDeletion() {
    return kind == Kind.BATCH_CLEARED
        && ids.size() > 1
        && ids.getFirst() == BatchDeletionNotes.BEGUN;
  }

  /** Stands for the doubt about this deletion. */
  long doubt() {
    return SharedRecords.idOf("doubted deletion", ids + " " + olderVersions);
  }

  static Note of(Kind kind, String name, List<Long> ids) {
    return new Note(kind, name, ids, null, null, null, null, null);
  }
}

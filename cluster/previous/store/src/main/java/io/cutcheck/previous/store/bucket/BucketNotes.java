package io.cutcheck.previous.store.bucket;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.Note;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.store.RecordCodec;
import io.cutcheck.previous.store.StoredNotes;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/**
 * The bucket's notes, as {@code notes/KEY}.
 *
 * <p>A catalog that is {@linkplain BucketCounter behind} may be a copy, whose deletions must not
 * reach the owner's runs by a rebuild either. So those lie under {@code provisional/}, where only a
 * catalog looks that has itself lost something.
 *
 * @param indexed keys to look for, besides those that are listed
 * @param recovering whether the catalog is behind, or is taking a lost one's place
 */
record BucketNotes(
    BucketLayout layout,
    ManifestIndex index,
    NavigableSet<String> indexed,
    BooleanSupplier recovering)
    implements StoredNotes.Shelf {
  static final String NOTES = "notes/";
  private static final String PROVISIONAL = "provisional/";

  @Override
  public void put(String key, Note note) throws IOException {
    boolean provisional =
        (note.kind() == Note.Kind.RUN_DELETED || note.beginsDeletion())
            && recovering.getAsBoolean();
    index.put((provisional ? PROVISIONAL : NOTES) + key, RecordCodec.encode(note));
  }

  @Override
  public List<String> keys(String prefix) throws IOException {
    var keys = new TreeSet<String>();
    if (recovering.getAsBoolean()) {
      keys.addAll(keysIn(PROVISIONAL, prefix)); // First, so that one that is moved is not missed.
    }
    keys.addAll(keysIn(NOTES, prefix));
    return List.copyOf(keys);
  }

  @Override
  public Optional<Note> read(String key) throws IOException {
    Optional<Note> note = layout.read(NOTES + key, Note.class);
    return note.isPresent() ? note : layout.read(PROVISIONAL + key, Note.class);
  }

  @Override
  public void delete(String key) throws IOException {
    layout.bucket().delete(NOTES + key);
  }

  /**
   * For a catalog that is not behind: its own deletions stand, and those of a copy are void.
   *
   * @param session in which it was found not to be. That of another may have lost its own
   */
  void settle(Catalog catalog, long session) throws IOException {
    for (String key : keysIn(PROVISIONAL, "")) {
      if (StoredNotes.isKey(key)
          && layout.read(PROVISIONAL + key, Note.class).orElse(null) instanceof Note note) {
        catalog.catchUp();
        if (catalog.tombstones().knowsOf(note)
            || catalog.notes().ofBatchDeletions().isUnderWay(note)) {
          index.put(NOTES + key, RecordCodec.encode(note));
        } else if (catalog.session() != session) {
          throw new Unavailable("this node has lost its ZooKeeper session");
        } else if (recovering.getAsBoolean()) {
          return;
        }
        layout.bucket().delete(PROVISIONAL + key);
      }
    }
  }

  private List<String> keysIn(String folder, String prefix) throws IOException {
    return layout.keysUnder(folder + prefix, indexed).stream()
        .map(key -> key.substring(folder.length()))
        .toList();
  }
}

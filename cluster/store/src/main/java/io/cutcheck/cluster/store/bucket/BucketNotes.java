package io.cutcheck.cluster.store.bucket;

import io.cutcheck.cluster.catalog.Note;
import io.cutcheck.cluster.store.RecordCodec;
import io.cutcheck.cluster.store.StoredNotes;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The bucket's notes, as {@code notes/KEY}. */
record BucketNotes(BucketLayout layout) implements StoredNotes.Shelf {
  private static final String NOTES = "notes/";

  @Override
  public void put(String key, Note note) throws IOException {
    layout.bucket().put(NOTES + key, RecordCodec.encode(note));
  }

  @Override
  public List<String> keys(String prefix) throws IOException {
    return layout.checkedList(NOTES + prefix).stream()
        .map(object -> object.key().substring(NOTES.length()))
        .toList();
  }

  @Override
  public Optional<Note> read(String key) throws IOException {
    return layout.read(NOTES + key, Note.class);
  }

  @Override
  public void delete(String key) throws IOException {
    layout.bucket().delete(NOTES + key);
  }
}

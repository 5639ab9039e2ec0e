package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Note;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/** This node's notes, as {@code notes/KEY} with commas for the key's slashes. */
final class NoteFolder implements StoredNotes.Shelf {
  private final Path folder;
  private final NavigableSet<String> keys = new ConcurrentSkipListSet<>();
  private final List<ReentrantLock> locks = Stream.generate(ReentrantLock::new).limit(256).toList();

  NoteFolder(Path store) throws IOException {
    folder = Files.createDirectories(store.resolve("notes"));
    DurableFiles.sync(store);
    for (Path file : DurableFiles.list(folder)) {
      String key = file.getFileName().toString().replace(',', '/');
      if (StoredNotes.isKey(key)) {
        keys.add(key);
      } else if (key.startsWith(".") && StoredNotes.isKey(key.substring(1))) {
        Files.delete(file); // A draft that a crash has left.
      }
    }
  }

  @Override
  public void put(String key, Note note) throws IOException {
    ReentrantLock lock = locks.get(Math.floorMod(key.hashCode(), locks.size()));
    lock.lock();
    try {
      DurableFiles.write(file(key), note);
      keys.add(key);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public List<String> keys(String prefix) {
    return List.copyOf(keys.subSet(prefix, prefix + Character.MAX_VALUE));
  }

  /** A damaged one is given up, since other nodes have it too. */
  @Override
  public Optional<Note> read(String key) throws IOException {
    Optional<Note> note = DurableFiles.read(file(key), Note.class);
    if (note.isEmpty()) {
      delete(key);
    }
    return note;
  }

  @Override
  public void delete(String key) throws IOException {
    Files.deleteIfExists(file(key));
    keys.remove(key);
  }

  private Path file(String key) {
    return folder.resolve(key.replace('/', ','));
  }
}

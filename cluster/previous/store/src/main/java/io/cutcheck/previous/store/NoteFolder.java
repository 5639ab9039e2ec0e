package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Note;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's notes, as {@code notes/KEY} with commas for the key's slashes. */
final class NoteFolder implements StoredNotes.Shelf {
  private static final Logger LOG = LoggerFactory.getLogger(NoteFolder.class);

  /** Enough for the note that begins the deletion of 40,000 runs. */
  private static final int SPARE_BYTES = 1 << 20;

  private final Path folder;
  private final int spareBytes;
  private final NavigableSet<String> keys = new ConcurrentSkipListSet<>();
  private final List<ReentrantLock> locks = Stream.generate(ReentrantLock::new).limit(256).toList();

  NoteFolder(Path store) throws IOException {
    this(store, store.getFileSystem().equals(FileSystems.getDefault()) ? SPARE_BYTES : 0);
  }

  /**
   * @param spareBytes what is held back, so that a batch can be deleted from a full disk
   */
  NoteFolder(Path store, int spareBytes) throws IOException {
    this.spareBytes = spareBytes;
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
    keepSpare();
  }

  @Override
  public void put(String key, Note note) throws IOException {
    ReentrantLock lock = locks.get(Math.floorMod(key.hashCode(), locks.size()));
    lock.lock();
    try {
      write(file(key), note);
      keys.add(key);
    } finally {
      lock.unlock();
    }
    keepSpare();
  }

  private void write(Path file, Note note) throws IOException {
    try {
      DurableFiles.write(file, note);
    } catch (IOException e) {
      if (!note.beginsDeletion() || !Files.deleteIfExists(spare())) {
        throw e;
      }
      DurableFiles.write(file, note);
    }
  }

  /** Not while room is short, since the deletion's other notes need what it has given up. */
  private void keepSpare() {
    try {
      if (spareBytes > 0
          && !Files.exists(spare())
          && Files.getFileStore(folder).getUsableSpace() > 4L * spareBytes) {
        Files.write(spare(), new byte[spareBytes]);
      }
    } catch (IOException e) {
      LOG.debug("no room is held back in {}", folder, e);
    }
  }

  private Path spare() {
    return folder.resolveSibling("spare-room");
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

package io.cutcheck.cluster.store.disk;

import static io.cutcheck.cluster.common.DurableFiles.sync;
import static io.cutcheck.cluster.common.DurableFiles.syncFolder;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.cleanup.Remover;
import io.cutcheck.cluster.store.disk.SetAsideFolder.Aside;
import io.cutcheck.cluster.store.scratch.DiskActivity;
import io.cutcheck.cluster.store.scratch.HashedFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copies: adding them, finding out whether they are sound, and removing them. */
public final class LocalReplicas implements Remover.Place {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

  /** Until then, a file that can't be read may well be sound. */
  private static final Duration UNREADABLE_FOR_GOOD = Duration.ofHours(1);

  private static final int MOST_REMEMBERED = 4096;

  private final Clock clock;
  private final DiskActivity activity;
  private final RunFolders folders;
  private final SetAsideFolder setAside;
  private final DiskMark mark;
  private final FormerNodeIds formerIds;
  private final FileStamps stamps = new FileStamps();

  /** They stay until a sound copy replaces them, or they are removed. */
  private final Set<FileName> bad = ConcurrentHashMap.newKeySet();

  private final Map<FileName, Long> unreadableSinceNanos = new ConcurrentHashMap<>();

  /** The scratch files that are being synced or offered, by the names that they are to have. */
  private final Map<FileName, HashedFile> arriving = new ConcurrentHashMap<>();

  /** The last files that were kept, which checks and the scrubber need not hash again. */
  private final Map<FileName, HashedFile> latelyKept =
      Collections.synchronizedMap(
          new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<FileName, HashedFile> eldest) {
              return size() > MOST_REMEMBERED;
            }
          });

  private final AtomicLong damaged = new AtomicLong();
  private volatile Consumer<FileName> onDamage = _ -> {};

  public LocalReplicas(Path store, DiskActivity activity, Clock clock) throws IOException {
    this.activity = activity;
    this.clock = clock;
    folders = new RunFolders(store, clock);
    setAside = new SetAsideFolder(store);
    formerIds = new FormerNodeIds(store);
    mark = new DiskMark(store, folders, setAside);
  }

  public RunFolders folders() {
    return folders;
  }

  public SetAsideFolder setAside() {
    return setAside;
  }

  public DiskMark mark() {
    return mark;
  }

  public FormerNodeIds formerIds() {
    return formerIds;
  }

  public FileStamps stamps() {
    return stamps;
  }

  /**
   * Adds the scratch file, which its owner may then delete. Returns once it is synced and read
   * back.
   */
  public void keep(FileName file, HashedFile spool, long stamp) throws IOException {
    keep(Map.of(file, spool), stamp);
  }

  /** The same for several, whose new names then share a commit of the file system's journal. */
  public void keep(Map<FileName, HashedFile> spools, long stamp) throws IOException {
    List<FileStamps.Use> uses =
        spools.keySet().stream().map(file -> stamps.use(file, stamp)).toList();
    arriving.putAll(spools);
    try {
      for (HashedFile spool : spools.values()) {
        activity.during(
            spool.blob().bytes(),
            () -> {
              spool.makeDurable();
              return null;
            });
      }
      long bytes = spools.values().stream().mapToLong(spool -> spool.blob().bytes()).sum();
      activity.during(
          bytes,
          () -> {
            link(spools);
            return null;
          });
    } finally {
      spools.forEach(arriving::remove);
      uses.forEach(FileStamps.Use::close);
    }
  }

  private void link(Map<FileName, HashedFile> synced) throws IOException {
    for (var file : synced.entrySet()) {
      stamps.exclusively(
          file.getKey(), () -> folders.add(file.getKey(), file.getValue().unchecked()));
    }
    syncFolders(synced.keySet());
    synced.forEach(
        (file, content) -> {
          ProtocolLog.synced(file.run(), content.blob());
          forgetFaults(file);
          latelyKept.put(file, content.at(folders.path(file)));
        });
  }

  /** As {@link #sound}, by its checksum if that is still known. Closing it would delete it. */
  public Optional<HashedFile> toRead(FileName file) {
    HashedFile known = latelyKept.get(file);
    if (known == null || !isUnchanged(known)) {
      return hashed(file);
    }
    forgetFaults(file);
    return Optional.of(known);
  }

  /** If not, the caller asks whether it is {@link #sound}, which reports what is wrong. */
  public static boolean isUnchanged(HashedFile copy) {
    try {
      return copy.isSound();
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether it seems to be here, by its size and by what earlier reads have found. */
  public boolean seemsSound(FileName file, Blob blob) {
    return !bad.contains(file) && !unreadableSinceNanos.containsKey(file) && hasSize(file, blob);
  }

  private boolean hasSize(FileName file, Blob blob) {
    try {
      return Files.size(folders.path(file)) == blob.bytes();
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Whether the file is here. One that was set aside is taken back. The caller {@linkplain
   * FileStamps#use uses} it.
   *
   * @param thorough to read it through and sync it, as an acknowledgement requires
   */
  public boolean confirm(FileName file, Blob blob, boolean thorough) throws IOException {
    return activity.during(
        blob.bytes(),
        () -> {
          if (!thorough && seemsSound(file, blob)) {
            ProtocolLog.found(file.run(), blob);
            return true;
          }
          if (sound(file).isEmpty()) {
            return restore(file, blob);
          }
          sync(folders.path(file));
          syncFolders(Set.of(file));
          ProtocolLog.synced(file.run(), blob);
          return true;
        });
  }

  private boolean restore(FileName file, Blob blob) throws IOException {
    for (Aside aside : setAside.of(file)) {
      HashedFile copy = HashedFile.of(aside.path());
      if (copy.blob().equals(blob)) {
        sync(aside.path());
        link(Map.of(file, copy));
        stamps.exclusively(file, () -> setAside.delete(aside));
        return true;
      }
    }
    return false;
  }

  /**
   * The file, if it is here and matches its hash. One that differs or can't be read is reported.
   */
  public Optional<Path> sound(FileName file) {
    return hashed(file).map(HashedFile::unchecked);
  }

  private Optional<HashedFile> hashed(FileName file) {
    Path path = folders.path(file);
    try {
      HashedFile copy = HashedFile.of(path);
      if (copy.blob().hash().equals(file.hash())) {
        forgetFaults(file);
        return Optional.of(copy);
      }
      unreadableSinceNanos.remove(file);
      if (bad.add(file)) {
        LOG.warn("{} does not match its hash; fetching another copy", path);
        damaged.incrementAndGet();
        onDamage.accept(file);
      }
    } catch (NoSuchFileException e) {
      forgetFaults(file);
    } catch (IOException e) {
      if (!Thread.currentThread().isInterrupted()
          && unreadableSinceNanos.putIfAbsent(file, clock.nanoTime()) == null) {
        LOG.warn("{} can't be read now: {}", path, e.toString());
        onDamage.accept(file);
      }
    }
    return Optional.empty();
  }

  /** Whether a file that was not confirmed may be here and sound all the same. */
  public boolean isInDoubt(FileName file) {
    Long since = unreadableSinceNanos.get(file);
    return since != null && !clock.hasElapsed(UNREADABLE_FOR_GOOD, since) || !mark.isInPlace();
  }

  /** The file without a check, for a reader that will check it itself. */
  public Optional<Path> unchecked(FileName file) {
    return Optional.of(folders.path(file)).filter(it -> !bad.contains(file) && Files.exists(it));
  }

  /** The same for a peer, which need not wait until this disk has synced the file. */
  public Optional<Path> toSend(FileName file) {
    HashedFile spool = arriving.get(file);
    return unchecked(file).or(() -> Optional.ofNullable(spool).map(HashedFile::unchecked));
  }

  /**
   * Until the result is closed, peers may fetch these scratch files, of which this node keeps none.
   */
  public Closeable offer(Map<FileName, HashedFile> spools) {
    arriving.putAll(spools);
    return () -> spools.forEach(arriving::remove);
  }

  /** The same for one part of a file, which may be sound though the whole is not. */
  public Optional<Path> uncheckedPart(FileName file) {
    return Optional.of(folders.path(file)).filter(Files::exists);
  }

  /** Sound or not, in use or set aside. */
  public boolean hasAnyCopy(FileName file) throws IOException {
    return !Files.notExists(folders.path(file)) || !setAside.of(file).isEmpty();
  }

  @Override
  public long stamp(FileName file) {
    return stamps.of(file);
  }

  @Override
  public boolean remove(FileName file, long fence) throws IOException {
    return stamps.ifBelow(
        file,
        fence,
        () -> {
          take(file, Optional.empty());
          for (Aside aside : setAside.of(file)) {
            setAside.delete(aside);
          }
        });
  }

  /** As {@link #remove}, but the copy can be taken back. */
  public boolean putAside(FileName file, long fence, long clusterClock) throws IOException {
    return stamps.ifBelow(
        file, fence, () -> take(file, Optional.of(setAside.place(file, clusterClock))));
  }

  private void take(FileName file, Optional<Path> target) throws IOException {
    mark.requireNoOther();
    folders.take(file, target);
    forgetFaults(file);
    // That log knows a file by its hash, which a writer's second attempt shares with its first.
    if (ProtocolLog.address() != null
        && folders.filesOf(file.run()).stream().noneMatch(it -> it.hash().equals(file.hash()))) {
      ProtocolLog.removed(file.run(), new Blob(file.hash(), 0));
    }
  }

  /** How many bad copies were found since the start. */
  public long damaged() {
    return damaged.get();
  }

  public void onDamage(Consumer<FileName> listener) {
    onDamage = listener;
  }

  private void forgetFaults(FileName file) {
    bad.remove(file);
    unreadableSinceNanos.remove(file);
  }

  private void syncFolders(Set<FileName> files) throws IOException {
    for (FileName file : files) {
      syncFolder(folders.path(file).getParent());
    }
    syncFolder(folders.root());
  }
}

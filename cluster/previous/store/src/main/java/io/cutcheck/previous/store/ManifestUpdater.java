package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.previous.catalog.CatalogListener;
import io.cutcheck.previous.catalog.Note;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.slf4j.LoggerFactory;

/** Keeps the stored copies of the catalog's records up with this node's own writes. */
public final class ManifestUpdater implements CatalogListener {
  private static final int WRITERS = 2;
  private static final int MOST_REMEMBERED = 1000;
  private static final Duration RETRY = Duration.ofSeconds(2);
  private static final Duration SHARED_EVERY = Duration.ofMinutes(1);

  /** Where a store keeps those copies. */
  public interface Destination {
    /** Returns once it is durable in at least one place. */
    void write(RunManifest manifest) throws IOException, InterruptedException;

    /** The same, where no acknowledgement waits for it. */
    default void update(RunManifest manifest) throws IOException, InterruptedException {
      write(manifest);
    }

    void write(SharedRecords shared) throws IOException;

    /** Returns once it would survive the catalog and any one machine. */
    void write(StoredNotes.Dated note, List<String> near) throws IOException, InterruptedException;

    /** Those that this node reaches without its peers. */
    StoredNotes notes();

    /** Returns once this change would survive the catalog and any one machine. */
    void replicate(SharedRecords change) throws IOException;

    /** Adds the copies' suites to the catalog. Each copy is read once in a session. */
    void recallSuites() throws IOException;

    /** Whether this node is to renew the shared records from time to time. */
    boolean keepsSharedRecords();
  }

  /** A change that need not be copied again, though each night's clients store their suite anew. */
  private record Copied(long session, Blob change) {}

  /** The catalog can't go back in time while both stay the same. */
  private record Link(long session, long connection) {}

  private final Set<Copied> copied = ConcurrentHashMap.newKeySet();
  private final Catalog catalog;
  private final Destination destination;
  private final BackgroundTasks tasks;
  private final Set<String> waiting = ConcurrentHashMap.newKeySet();
  private final Set<String> inDoubt = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<String> queue = new LinkedBlockingQueue<>();
  private final Semaphore sharedChanges = new Semaphore(0);
  private volatile Link doubtedIn;

  private ManifestUpdater(Catalog catalog, Destination destination, BackgroundTasks tasks) {
    this.catalog = catalog;
    this.destination = destination;
    this.tasks = tasks;
  }

  /**
   * One that hears of every write from now on. Peers pass uploads to a member that has not started
   * yet, and those must not be acknowledged without their manifests.
   */
  public static ManifestUpdater listening(
      Catalog catalog, Destination destination, BackgroundTasks tasks) {
    var updater = new ManifestUpdater(catalog, destination, tasks);
    catalog.addListener(updater);
    return updater;
  }

  /** Starts the writes for which nobody waits. */
  public void start() {
    for (int i = 0; i < WRITERS; i++) {
      tasks.repeat("manifests", Duration.ZERO, this::writeNext);
    }
    tasks.repeat("shared records", Duration.ofSeconds(1), this::writeShared);
  }

  @Override
  public void recordChanged(String run) throws Unavailable {
    try {
      write(run);
    } catch (IOException | InterruptedException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      checksChanged(run);
      throw new Unavailable("can't store the manifest of " + run + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void checksChanged(String run) {
    if (waiting.add(run)) {
      queue.add(run);
    }
  }

  @Override
  public void mayHaveChanged(String run) {
    inDoubt.add(run);
    checksChanged(run);
  }

  @Override
  public void noted(Note note, List<String> near) throws Unavailable {
    try {
      destination.write(StoredNotes.Dated.now(note, catalog), near);
    } catch (IOException | InterruptedException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw new Unavailable(
          "can't store a note of this call on " + note.name() + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void sharedChanged(SharedRecords change) throws Unavailable {
    var copy = new Copied(catalog.session(), Sha256.of(CatalogJson.toBytes(change)));
    if (copied.contains(copy)) {
      return;
    }
    try {
      destination.replicate(change);
    } catch (IOException e) {
      throw new Unavailable("can't store a copy of the suites and issues: " + e.getMessage(), e);
    }
    if (copied.size() >= MOST_REMEMBERED) {
      copied.clear();
    }
    if (change.hasLastingRecords()) {
      copied.add(copy);
    }
  }

  @Override
  public void recallSuites() throws Unavailable {
    catalog.missing().requireHeard();
    try {
      destination.recallSuites();
    } catch (IOException e) {
      throw new Unavailable("can't read the copy of the suites: " + e.getMessage(), e);
    }
  }

  @Override
  public void olderVersionSeen() {
    var link = new Link(catalog.session(), catalog.connection());
    try {
      if (!link.equals(doubtedIn)) {
        destination.notes().doubtLostDeletions(catalog);
        doubtedIn = link;
      }
      destination.notes().doubtDeletionsOf(catalog.batchDeletions().batches(), catalog);
    } catch (IOException e) {
      LoggerFactory.getLogger(ManifestUpdater.class).debug("the notes are read again soon", e);
    }
  }

  @Override
  public void suitesChanged() {
    sharedChanges.release();
  }

  private void writeNext() throws InterruptedException {
    String run = queue.take();
    waiting.remove(run);
    boolean doubted = inDoubt.remove(run);
    try {
      if (doubted) {
        catalog.catchUp();
      }
      if (catalog.archive().manifest(run).orElse(null) instanceof RunManifest manifest) {
        destination.update(manifest);
      }
    } catch (IOException e) {
      if (doubted) {
        inDoubt.add(run);
      }
      tasks.clock().sleep(RETRY);
      checksChanged(run);
    }
  }

  private void write(String run) throws IOException, InterruptedException {
    if (catalog.archive().manifest(run).orElse(null) instanceof RunManifest manifest) {
      destination.write(manifest);
    }
  }

  private void writeShared() throws IOException, InterruptedException {
    boolean changed = tasks.clock().await(SHARED_EVERY, sharedChanges::tryAcquire);
    sharedChanges.drainPermits();
    if (changed || destination.keepsSharedRecords()) {
      destination.write(catalog.archive().sharedRecords());
    }
  }
}

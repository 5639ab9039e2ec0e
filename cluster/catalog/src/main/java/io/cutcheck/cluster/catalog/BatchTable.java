package io.cutcheck.cluster.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.Unavailable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Named groups of runs, each with the uploads that were meant for it and were rejected. */
public final class BatchTable {
  private static final int MAX_REJECTED = 25_000;
  private static final int MOST_COPIED_AT_ONCE = 10;

  /** A batch at a glance. */
  public record Batch(String name, String created, int runs, int rejected) {}

  /** An upload that was refused, with the first of its problems. */
  public record Rejected(String run, JsonNode problem, long clock) {}

  private final Znodes znodes;
  private final List<CatalogListener> listeners;

  BatchTable(Znodes znodes, List<CatalogListener> listeners) {
    this.listeners = listeners;
    this.znodes = znodes;
  }

  /** The newest first. */
  public List<Batch> list() throws Unavailable {
    var batches = new ArrayList<Batch>();
    for (String name : names()) {
      read(name).ifPresent(batches::add);
    }
    batches.sort(Comparator.comparing((Batch batch) -> Instant.parse(batch.created())).reversed());
    return batches;
  }

  public List<String> names() throws Unavailable {
    return znodes.children(CatalogPaths.BATCHES);
  }

  public Optional<Batch> read(String name) throws Unavailable {
    List<Znode> found = znodes.readAll(paths(name)).stream().flatMap(Optional::stream).toList();
    if (found.isEmpty()) {
      return Optional.empty();
    }
    int runs = found.stream().skip(2).mapToInt(shard -> shard.children()).sum();
    return Optional.of(new Batch(name, startOf(found.getFirst()), runs, found.get(1).children()));
  }

  /** When each of these began, if it exists. */
  SortedMap<String, String> starts(List<String> batches) throws Unavailable {
    var starts = new TreeMap<String, String>();
    List<Optional<Znode>> found =
        znodes.readAll(batches.stream().map(CatalogPaths::batch).toList());
    for (int i = 0; i < batches.size(); i++) {
      if (found.get(i).isPresent()) {
        starts.put(batches.get(i), startOf(found.get(i).get()));
      }
    }
    return starts;
  }

  private static String startOf(Znode batch) {
    return batch.data().length > 0
        ? batch.as(String.class)
        : Instant.ofEpochMilli(batch.createdMillis()).toString();
  }

  /**
   * Within a session, it changes whenever the batch gains or loses a run or a rejection, even if
   * another of the same name takes its place.
   */
  public long membersVersion(String batch) throws Unavailable {
    return znodes.readAll(paths(batch)).stream()
        .flatMap(Optional::stream)
        .mapToLong(Znode::childrenChanged)
        .max()
        .orElse(-1);
  }

  /** The runs' names, sorted. */
  public List<String> runs(String batch) throws Unavailable {
    return znodes.children(CatalogPaths.batchShards(batch)).stream().sorted().toList();
  }

  /** Those of them that had joined when the call arrived: it is not meant for the others. */
  public List<String> runs(String batch, CallArrival arrival) throws Unavailable {
    List<String> runs = runs(batch);
    List<Optional<Znode>> members =
        znodes.readAll(runs.stream().map(run -> CatalogPaths.member(batch, run)).toList());
    return IntStream.range(0, runs.size())
        .filter(i -> members.get(i).filter(it -> it.created() <= arrival.latest()).isPresent())
        .mapToObj(runs::get)
        .toList();
  }

  /** Remembers a rejection, so that the run is not silently missing in the morning. */
  public void reject(String batch, Rejected rejected) throws Unavailable {
    createIfAbsent(batch);
    String path = CatalogPaths.rejected(batch) + "/" + rejected.run();
    if (znodes.countChildren(CatalogPaths.rejected(batch)) < MAX_REJECTED
        && !znodes.commit(znodes.create(path, rejected))) {
      znodes.commit(znodes.set(path, rejected, -1));
    }
  }

  /**
   * The same, and waits for a copy outside the catalog, so that a rebuilt batch does not pass. That
   * takes two disks, and a batch with many rejections fails by its first ones.
   */
  public void rejectAndCopy(String batch, Rejected rejected) throws Unavailable {
    int before = znodes.countChildren(CatalogPaths.rejected(batch));
    reject(batch, rejected);
    if (before < MOST_COPIED_AT_ONCE
        && znodes.countChildren(CatalogPaths.rejected(batch)) > before) {
      try {
        for (CatalogListener listener : listeners) {
          listener.sharedChanged(
              SharedRecords.ofRejection(batch, rejected, starts(List.of(batch))));
        }
      } catch (Unavailable _) {
        // The client must still hear why its logs were refused. A copy follows in the background.
        listeners.forEach(CatalogListener::suitesChanged);
      }
    }
  }

  /** The rejected uploads, without those that were mended and are among these members. */
  public List<Rejected> rejected(String batch, List<String> members) throws Unavailable {
    var mended = new HashSet<>(members);
    String parent = CatalogPaths.rejected(batch);
    var names = znodes.children(parent).stream().filter(run -> !mended.contains(run)).sorted();
    return znodes.readAll(names.map(run -> parent + "/" + run).toList()).stream()
        .flatMap(Optional::stream)
        .map(znode -> znode.as(Rejected.class))
        .toList();
  }

  public boolean has(String batch, String run) throws Unavailable {
    return znodes.read(CatalogPaths.member(batch, run)).isPresent();
  }

  /** Mended ones count too. */
  public boolean hasRejections(String batch) throws Unavailable {
    return znodes.countChildren(CatalogPaths.rejected(batch)) > 0;
  }

  /** Of the rejections that the batch has under these names. */
  public Map<String, Integer> rejectionVersions(String batch, List<String> names)
      throws Unavailable {
    var versions = new TreeMap<String, Integer>();
    for (String name : names) {
      znodes
          .read(CatalogPaths.rejected(batch) + "/" + name)
          .ifPresent(found -> versions.put(name, found.version()));
    }
    return versions;
  }

  /** Forgets each, unless it has happened again since it had that version. */
  public void forgetRejections(String batch, Map<String, Integer> versions) throws Unavailable {
    for (var rejection : versions.entrySet()) {
      String path = CatalogPaths.rejected(batch) + "/" + rejection.getKey();
      znodes.commit(znodes.delete(path, rejection.getValue()));
    }
  }

  /** Forgets the rejections from before that time, and then the batch if nothing is left of it. */
  public void expire(String batch, long clock) throws Unavailable {
    for (Rejected rejected : rejected(batch, List.of())) {
      if (rejected.clock() < clock) {
        znodes.commit(znodes.delete(CatalogPaths.rejected(batch) + "/" + rejected.run(), -1));
      }
    }
    if (read(batch).filter(found -> found.runs() + found.rejected() == 0).isPresent()) {
      znodes.commit(paths(batch).reversed().stream().map(p -> znodes.delete(p, -1)).toList());
    }
  }

  /** Gives a batch that a rebuild has made anew the time at which it really began. */
  void restoreStart(String name, String started) throws Unavailable {
    if (read(name)
        .filter(batch -> Instant.parse(started).isBefore(Instant.parse(batch.created())))
        .isPresent()) {
      znodes.commit(znodes.set(CatalogPaths.batch(name), started, -1));
    }
  }

  /** Whether it was absent. */
  boolean createIfAbsent(String batch) throws Unavailable {
    if (znodes.read(CatalogPaths.batch(batch)).isPresent()) {
      return false;
    }
    List<ZnodeOp> operations =
        paths(batch).stream().map(path -> znodes.create(path, null)).toList();
    znodes.commit(operations);
    return true;
  }

  private static List<String> paths(String batch) {
    var paths = new ArrayList<>(List.of(CatalogPaths.batch(batch), CatalogPaths.rejected(batch)));
    paths.addAll(CatalogPaths.batchShards(batch));
    return paths;
  }
}

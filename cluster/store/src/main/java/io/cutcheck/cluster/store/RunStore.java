package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.bucket.BucketStore;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Where the runs' files live: traces, reports and checkpoints. Files are immutable, and every read
 * checks their SHA-256, or the checksum that was taken with it.
 *
 * <p>A writer stores a file, and then names it in a command. If that is refused because clean-up
 * has overtaken the file, it discards the file and stores it again.
 */
public interface RunStore extends RunLogs {
  /** Makes something of a local copy of a file, which may be gone once this returns. */
  interface CopyReader<T> {
    T read(Path file) throws IOException;
  }

  /** The store in the bucket, or without one on the nodes' disks. */
  static RunStore open(
      Path data,
      StoreSettings settings,
      Optional<Bucket> bucket,
      Catalog catalog,
      Peers peers,
      BackgroundTasks tasks)
      throws IOException {
    return bucket.isPresent()
        ? new BucketStore(bucket.get(), data, settings, catalog, peers, tasks)
        : new ReplicatedStore(data, settings, catalog, peers, tasks);
  }

  /**
   * Stores a run's trace durably, as a new file. The caller still owns its scratch file. This node
   * is a replica if it takes runs now, and has the room.
   */
  StoredFile storeTrace(String run, HashedFile trace) throws IOException, InterruptedException;

  /** The same for a pack that replaces a larger one. It makes room, so it may use the reserve. */
  default StoredFile storeSuccessor(NewFile pack) throws IOException, InterruptedException {
    return storeTrace(pack.folder(), pack.content());
  }

  /** Fails if too few nodes are there to store a run, so that none need be read in vain. */
  default void requireReplicas() throws IOException {}

  /** Fails if a large upload would hardly get its turn, so that its bytes need not be taken. */
  default void requireShortLine() throws IOException {}

  /** A scratch file, and the run or pack in whose folder it is to lie. */
  record NewFile(String folder, HashedFile content) {}

  /**
   * As {@link #storeTrace}, for small ones that would fit one {@link Pack}. All are stored, or
   * none.
   */
  List<StoredFile> storeTraces(List<NewFile> traces) throws IOException, InterruptedException;

  /** Stores a small file of a run durably, on the replicas of its logs as far as they can. */
  StoredFile save(String run, FileSlice logs, byte[] bytes)
      throws IOException, InterruptedException;

  /** Lets a file go that no command has taken. It does no harm if one has, or will. */
  void discard(StoredFile file);

  /**
   * Makes sure that a recorded run's trace is durable and sound, as a repeated upload must. If it
   * fails because no copy is left, the catalog now says so, and the next upload stores it anew.
   *
   * @param uploaded takes the place of lost copies, if it has the same bytes
   */
  void confirmTrace(FileSlice logs, HashedFile uploaded) throws IOException, InterruptedException;

  /** Passes on a copy that was sound a moment ago, once, to a reader that checks it again. */
  <T> T readOnce(FileSlice slice, CopyReader<T> reader) throws IOException;

  /**
   * This node's own copy of the slice's file, for a reader that checks the hash itself. It may be
   * gone or bad.
   */
  default Optional<Path> uncheckedCopy(FileSlice slice) {
    return Optional.empty();
  }

  /**
   * Shows the reader the bytes of other small files in this one's folder, named or set aside, until
   * it says that it has enough. They are not checked.
   */
  void searchBeside(FileName file, Predicate<byte[]> hasEnough) throws IOException;

  /** The nodes on which jobs that read the file should run, the best first. Some may be down. */
  List<String> nodesFor(FileRow logs);

  /** How many nodes are to hold each file: none, if the store {@link #isShared}. */
  int copies();

  /** Whether the files lie apart from the nodes, so that they have no replicas among them. */
  boolean isShared();

  /** Why this node can't store files while others can, so that calls should go to those. */
  default Optional<String> ownFault() {
    return Optional.empty();
  }

  /** This node is about to stop, so it leaves new runs' copies to others, if there are enough. */
  default void stopTakingCopies() {}

  /**
   * Limits the bytes that this node sends and receives to restore copies, while it is busy.
   *
   * @param whileBusy whether it has lately been checking
   * @param coresInUse whether it has no idle core at this moment
   */
  void limitRepair(long bytesASecond, BooleanSupplier whileBusy, BooleanSupplier coresInUse);

  /** Meanwhile this node restores only a few files a second, however small they are. */
  default void slowRepairWhile(BooleanSupplier uploadsAreLate) {}

  ScratchFolder scratch();

  /** The folders in which this node must be able to make files, or it can store nothing. */
  List<Path> writtenFolders();

  StoreStatus status();

  /** The calls that this store answers for the stores of other nodes. */
  List<PeerEndpoint> endpoints();

  /**
   * It only reads the catalog, so a node may ask before it is admitted.
   *
   * @throws WrongStore if the cluster keeps its files elsewhere
   */
  void requireLocation() throws IOException;

  /**
   * Ties the stored files to the catalog, and records this node's terms. It may be repeated.
   *
   * @throws ForeignCatalog if they belong to another cluster
   * @throws WrongStore if the cluster keeps its files elsewhere
   */
  void bind() throws IOException;

  /** The store ids of the catalogs whose runs lie on this node's disk. It needs no catalog. */
  default List<String> ownersOfRuns() throws IOException {
    return List.of();
  }

  /** Starts the background work. Called once, after {@link #bind}. */
  void start();

  /** Fetches what this node should have before it says that it is ready. */
  void catchUp() throws IOException, InterruptedException;
}

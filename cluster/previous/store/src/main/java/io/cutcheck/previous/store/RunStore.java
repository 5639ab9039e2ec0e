package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.peer.PeerEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Where the runs' files live: traces, reports and checkpoints. Files are immutable, and every read
 * checks their SHA-256.
 *
 * <p>A writer reads the run's {@link RunEntry} first, then stores the file, then commits a
 * transaction made from that entry. In that order, clean-up can never remove a file that a record
 * names. If the commit fails, all three steps are repeated.
 */
public interface RunStore extends StoredKnowledge.Source {
  /** Makes something of a local copy of a file, which may be gone once this returns. */
  interface CopyReader<T> {
    T read(Path file) throws IOException;
  }

  /**
   * Stores the trace of a new run durably. The caller still owns its scratch file.
   *
   * @param hasBytes a node that has {@linkplain ScratchFolder#lend lent} the same file to its
   *     store, and so would be a replica that costs no transfer
   * @return the nodes that are the run's replicas, for its record
   */
  List<String> storeTrace(String run, HashedFile trace, Optional<String> hasBytes)
      throws IOException, InterruptedException;

  /**
   * Makes sure that a recorded run's trace is durable and sound, as a repeated upload must.
   *
   * @param uploaded takes the place of lost copies, if it has the same bytes
   * @return the record to acknowledge: see {@link StoredKnowledge#acknowledgeable}
   */
  RunRecord confirmTrace(RunEntry run, HashedFile uploaded)
      throws IOException, InterruptedException;

  /**
   * Makes sure that no deletion which the catalog has lost takes the logs of a run that is pinned.
   *
   * @return the record to acknowledge
   */
  RunRecord preparePin(RunEntry run, boolean pinned) throws IOException, InterruptedException;

  /** What a restore has lost of a run that is to go with its batch. It fails if it can't tell. */
  StoredKnowledge prepareDeletion(RunEntry run) throws IOException;

  /** Stores a small file of a recorded run durably. */
  Blob save(RunEntry run, byte[] bytes) throws IOException, InterruptedException;

  /**
   * Reads a sound copy. If the copy turns out bad afterwards, the reader is called again or the
   * call fails.
   */
  <T> T read(RunEntry run, Blob file, CopyReader<T> reader) throws IOException;

  /** Passes on a copy that was sound a moment ago, once, to a reader that checks it again. */
  <T> T readOnce(RunEntry run, Blob file, CopyReader<T> reader) throws IOException;

  /** The bytes of a small file. Needs no room on the disk. */
  byte[] bytes(RunEntry run, Blob file) throws IOException;

  /** A hint that the run has files which no record needs any more. */
  void collectGarbage(RunEntry run);

  /** The nodes on which the run's jobs should run, the best first. Some may be down. */
  List<String> nodesFor(RunEntry run);

  /** How many nodes are to hold each run: none, if the store {@link #isShared}. */
  int copies();

  /** Whether the files lie apart from the nodes, so that runs have no replicas among them. */
  boolean isShared();

  /** A hint that the node is busy moving bytes, and should get no new copies for a while. */
  void avoid(String node);

  /**
   * Limits the bytes that this node sends and receives to restore copies, while it is busy.
   *
   * @param whileBusy whether it has lately been checking
   * @param coresInUse whether it has no idle core at this moment
   */
  void limitRepair(long bytesASecond, BooleanSupplier whileBusy, BooleanSupplier coresInUse);

  ScratchFolder scratch();

  /** The folders in which this node must be able to make files, or it can store nothing. */
  List<Path> writtenFolders();

  StoreStatus status();

  /** The calls that this store answers for the stores of other nodes. */
  List<PeerEndpoint> endpoints();

  /** Fails if a deletion that a client asks for now might not last. */
  default void requireLastingDeletions() throws IOException {
    // On disks, its note is found by whichever catalog comes next.
  }

  /** Whether a member is of an older version, or has not said yet. */
  boolean mayHaveOlderNodes();

  /** Deletes a run with its records, if there is one, so that no rebuild brings it back. */
  void delete(String run) throws IOException;

  RebuildSource rebuildSource();

  /**
   * Ties the stored files to the catalog. Called in each new session, since the catalog may have
   * been replaced.
   *
   * @throws ForeignCatalog if they belong to another
   */
  void bind() throws IOException;

  /** False once the files turn out to be another catalog's. Then {@link #bind} says why. */
  boolean isBound();

  /** Starts the background work. Called once, after {@link #bind}. */
  void start();

  /** Fetches what this node should have before it says that it is ready. */
  void catchUp() throws IOException, InterruptedException;
}

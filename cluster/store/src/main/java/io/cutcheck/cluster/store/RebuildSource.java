package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.RunManifest;
import io.cutcheck.cluster.catalog.SharedRecords;
import io.cutcheck.cluster.common.Blob;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** What a store can tell about its own contents without a catalog. */
public interface RebuildSource {
  /** Whether all nodes see the same contents, so that one of them can do the whole rebuild. */
  boolean isShared();

  /** The name of every run that has a file here, whether in use or set aside. */
  List<String> runs() throws IOException;

  /** The manifests of the files that are in use, or else of those that were set aside. */
  List<RunManifest> manifests(String run, boolean setAside) throws IOException;

  /** The run's files that may be a trace which no manifest describes. */
  List<Blob> undescribedFiles(String run) throws IOException;

  <T> T read(String run, Blob file, RunStore.CopyReader<T> reader) throws IOException;

  /**
   * Secures the manifest's files for a transaction on an entry that was read before this call.
   *
   * @return the replicas for the run's record, or empty if the trace is not to be had
   */
  Optional<List<String>> secure(RunManifest manifest) throws IOException, InterruptedException;

  Optional<SharedRecords> sharedRecords() throws IOException;

  /** Declares that the files belong to the present catalog from now on. */
  void finishRebuild() throws IOException;
}

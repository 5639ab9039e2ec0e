package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.SharedRecords;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** What a store can tell about its own contents without a catalog. */
public interface RebuildSource {
  /** Whether all nodes see the same contents, so that one of them can do the whole rebuild. */
  boolean isShared();

  /**
   * Makes sure that no other cluster goes on using the files. Called on the leading node only.
   *
   * @param force whether to take a bucket for the cluster's though it lacks the cluster's mark
   * @throws ForeignCatalog if one is using them now
   */
  void beginRebuild(boolean force) throws IOException, InterruptedException;

  /** Tells the catalog what older versions had to do with a lost one. Comes before any note. */
  default void recallOlderVersions() throws IOException {}

  /** Tells the catalog which nodes this one knows of. Called on each, before its first step. */
  default void joinRebuild() throws IOException {}

  /**
   * The other nodes than these, if they may have the only copies of a run.
   *
   * @param force whether they are gone for good, and no later rebuild is to miss them
   */
  default List<String> missedNodes(List<String> asked, boolean force) throws IOException {
    return List.of();
  }

  /** The name of every run that has a file here, whether in use or set aside. */
  List<String> runs() throws IOException;

  /** The manifests of the files that are in use, or else of those that were set aside. */
  List<RunManifest> manifests(String run, boolean setAside) throws IOException;

  /** Passes on the keys of manifests, as far as the store knows them without a listing. */
  default void forEachIndexed(Consumer<List<String>> visitor) throws IOException {}

  /**
   * The manifest with that key, if it is there and the catalog lacks something of it.
   *
   * @throws IOException if listings deny that it is there
   */
  default Optional<RunManifest> overlooked(String key) throws IOException {
    return Optional.empty();
  }

  /**
   * Looks for a trace among the run's files that no manifest describes, and makes a manifest for
   * it.
   */
  Optional<RunManifest> inspectUndescribed(String run, RunImporter.TraceInspector inspector)
      throws IOException;

  /**
   * Secures the manifest's files for a transaction on an entry that was read before this call.
   *
   * @return the replicas for the run's record, or empty if the trace is not to be had
   */
  Optional<List<String>> secure(RunManifest manifest) throws IOException, InterruptedException;

  /** The same question, where a wrong no would delete the run. */
  default boolean mayHaveLogs(RunManifest manifest) throws IOException, InterruptedException {
    return secure(manifest).isPresent();
  }

  /**
   * Makes the stored manifest of the run say all that the catalog now says, which may have come
   * from a backup or from another node. It removes nothing.
   */
  void renewManifest(String run) throws IOException;

  Optional<SharedRecords> sharedRecords() throws IOException;

  StoredNotes notes();

  RetentionPolicy retention();

  /** Declares that the files belong to the present catalog from now on. */
  void finishRebuild() throws IOException;
}

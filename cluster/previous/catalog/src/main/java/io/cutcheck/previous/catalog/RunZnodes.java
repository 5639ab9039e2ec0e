package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Reads and writes a run's record so that nodes of version 1.0, which share the catalog during an
 * upgrade, can't harm its pin or tags. Those nodes drop the keys that they don't know whenever they
 * rewrite a record, and expire a run by its clock alone.
 *
 * <p>So a run with annotations has a copy of them in a znode of its own, written in the same
 * transaction, and a pinned run's record has a clock that never gets old. The copy is read only if
 * the record has lost its annotations or has that clock.
 */
record RunZnodes(Znodes znodes) {
  private static final long NEVER_OLD = Long.MAX_VALUE;

  /** The clock of a doomed record. Older nodes keep it, and take the run for one to expire. */
  private static final long DOOMED = Long.MIN_VALUE;

  /**
   * @param nonce the run's, since version 1.0 leaves the copy behind when it deletes the run
   */
  record AnnotationCopy(long nonce, RunAnnotations annotations, long clock) {}

  /** Null if the record is doomed. */
  RunRecord decode(String run, Znode znode) throws Unavailable {
    JsonNode json = znode.as(JsonNode.class);
    RunRecord record = CatalogJson.MAPPER.convertValue(json, RunRecord.class);
    if (record.clock() == DOOMED) {
      return null;
    }
    if (json.has("annotations") && record.clock() != NEVER_OLD) {
      return record;
    }
    return copyOf(run)
        .map(found -> found.as(AnnotationCopy.class))
        .filter(copy -> copy.nonce() == record.nonce())
        .map(
            copy ->
                record
                    .with(copy.annotations())
                    .withClock(record.clock() == NEVER_OLD ? copy.clock() : record.clock()))
        .orElse(record);
  }

  /** Creates the record, or replaces it if it is still as it was read. */
  List<ZnodeOp> write(RunEntry run, RunRecord record) throws Unavailable {
    String path = CatalogPaths.run(run.name());
    RunRecord stored = record.annotations().pinned() ? record.withClock(NEVER_OLD) : record;
    ZnodeOp change =
        run.exists() ? znodes.set(path, stored, run.version()) : znodes.create(path, stored);
    if (record.annotations().equals(RunAnnotations.NONE)) {
      return List.of(change);
    }
    String copyPath = CatalogPaths.annotations(run.name());
    var copy = new AnnotationCopy(record.nonce(), record.annotations(), record.clock());
    return List.of(
        change,
        copyOf(run.name()).isPresent()
            ? znodes.set(copyPath, copy, -1)
            : znodes.create(copyPath, copy));
  }

  /** Deletes the record, if it is still as it was read. */
  List<ZnodeOp> delete(RunEntry run) throws Unavailable {
    var operations =
        deleteExisting(CatalogPaths.annotations(run.name()), CatalogPaths.doomed(run.name()));
    operations.add(znodes.delete(CatalogPaths.run(run.name()), run.version()));
    return operations;
  }

  /** Makes the record that of no run, in no batch, and lists it to be cleared away. */
  List<ZnodeOp> doom(RunEntry run) throws Unavailable {
    RunRecord record = run.record();
    for (String batch : run.record().batches()) {
      record = record.without(batch);
    }
    // An older node may acknowledge it again, and neither the tombstone nor a note must name that.
    record = record.with(RunAnnotations.NONE).withClock(DOOMED).withNonce(~record.nonce());
    var operations =
        deleteExisting(CatalogPaths.annotations(run.name()), CatalogPaths.doomed(run.name()));
    operations.add(znodes.set(CatalogPaths.run(run.name()), record, run.version()));
    operations.add(znodes.create(CatalogPaths.doomed(run.name()), null));
    return operations;
  }

  private List<ZnodeOp> deleteExisting(String... paths) throws Unavailable {
    var operations = new ArrayList<ZnodeOp>();
    List<Optional<Znode>> found = znodes.readAll(List.of(paths));
    for (int i = 0; i < paths.length; i++) {
      if (found.get(i).isPresent()) {
        operations.add(znodes.delete(paths[i], -1));
      }
    }
    return operations;
  }

  private Optional<Znode> copyOf(String run) throws Unavailable {
    return znodes.read(CatalogPaths.annotations(run));
  }
}

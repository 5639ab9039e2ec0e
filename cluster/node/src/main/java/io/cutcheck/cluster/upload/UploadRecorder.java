package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadGroup;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.node.NodeLimits;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.Unvalidated;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.cleanup.Repacker;
import io.cutcheck.cluster.store.scratch.HashedFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes uploads durable. First uploads and repeated ones keep the same order: the store confirms
 * the logs, and then one command records run, batch and job.
 */
public record UploadRecorder(
    Catalog catalog, RunStore store, NodeLimits limits, BackgroundTasks tasks) {
  /** Clean-up overtakes a writer only if that has stood still. */
  private static final int ATTEMPTS = 3;

  /** A command that fails sooner was not merely late. */
  private static final Duration LATE = Duration.ofSeconds(4);

  /** The answer still comes before a client gives up. */
  private static final Duration LAST_ATTEMPT = Duration.ofSeconds(20);

  /**
   * What the catalog is told of an upload.
   *
   * @param sameAs the stored run that has these logs, or has lost them; or null
   * @param receivedHash that of the tar as the client sent it
   * @param warnings those that no report of the run will have
   * @param digest that of the logs, or null
   */
  record Entry(
      UploadRequest request,
      RunRow sameAs,
      String receivedHash,
      UploadInspector.Outline outline,
      List<String> warnings,
      String digest) {}

  /** Stores the logs, and records their run. */
  UploadOutcome create(Entry entry, HashedFile logs) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      StoredFile file = store.storeTrace(entry.request.run(), logs);
      try {
        return commit(List.of(upload(file, List.of(entry), List.of(file.whole()))), List.of())
            .getFirst();
      } catch (Unavailable e) {
        if (attempt == ATTEMPTS || !Refusal.is(Refusal.Kind.STALE_FILE, e)) {
          throw e;
        }
      }
    }
  }

  /** Adds the upload's batch, tags and check to a run that has the same logs. */
  UploadOutcome repeat(Entry entry, HashedFile logs) throws IOException, InterruptedException {
    FileSlice confirmed = entry.sameAs.logs();
    try {
      store.confirmTrace(confirmed, logs);
    } catch (Unavailable e) {
      confirmed = Repacker.rescue(catalog, store, entry.sameAs, logs).orElseThrow(() -> e);
    }
    return commit(List.of(), List.of(new Repeat(entry, confirmed))).getFirst();
  }

  /** A repeated upload, and the logs that this node has had confirmed for it. */
  record Repeat(Entry entry, FileSlice confirmed) {}

  /** For a file that has just been stored, with the logs of these at these places. */
  Upload upload(StoredFile file, List<Entry> entries, List<FileSlice> slices) {
    List<RunUpload> runs =
        IntStream.range(0, entries.size())
            .mapToObj(at -> run(entries.get(at), slices.get(at)))
            .toList();
    return new Upload(file, runs);
  }

  /** The outcomes are in that order. If it fails, the new files are discarded. */
  List<UploadOutcome> commit(List<Upload> stored, List<Repeat> repeats) throws Unavailable {
    var all = new ArrayList<>(stored);
    var confirmed = new ArrayList<FileSlice>();
    stored.forEach(upload -> upload.runs().forEach(run -> confirmed.add(run.logs())));
    if (!repeats.isEmpty()) {
      all.add(new Upload(null, repeats.stream().map(it -> run(it.entry, null)).toList()));
      repeats.forEach(it -> confirmed.add(it.confirmed));
    }
    if (!stored.isEmpty()) {
      CrashPoint.UPLOAD_REPLICATED.reach();
    }
    List<UploadOutcome> outcomes;
    try {
      outcomes = execute(new UploadGroup(all), stored.stream().anyMatch(UploadRecorder::isDear));
    } catch (Unavailable e) {
      stored.forEach(upload -> store.discard(upload.file()));
      throw e;
    }
    for (int at = 0; at < outcomes.size(); at++) {
      logAcknowledgement(outcomes.get(at), confirmed.get(at));
    }
    if (!stored.isEmpty() && outcomes.stream().anyMatch(UploadOutcome::acknowledges)) {
      CrashPoint.UPLOAD_RECORDED.reach();
    }
    return outcomes;
  }

  /** To give up would cost the bytes again, and so make the catalog's machines later still. */
  private List<UploadOutcome> execute(UploadGroup command, boolean persists) throws Unavailable {
    long start = tasks.clock().nanoTime();
    while (true) {
      long attempt = tasks.clock().nanoTime();
      try {
        return catalog.execute(command);
      } catch (Unavailable e) {
        boolean wasLate =
            tasks.clock().hasElapsed(LATE, attempt) && !(e.getCause() instanceof Refusal);
        if (!persists
            || !wasLate
            || tasks.clock().hasElapsed(LAST_ATTEMPT, start)
            || WaitingClient.hasGone()) {
          throw e;
        }
      }
    }
  }

  private static boolean isDear(Upload upload) {
    return upload.runs().stream()
        .anyMatch(run -> run.logs().blob().bytes() > Pack.MOST_BYTES_A_PART);
  }

  private RunUpload run(Entry entry, FileSlice logs) {
    UploadRequest request = entry.request;
    var reading =
        new Unvalidated(limits, List.of(), request.batch() != null, request.wasAccepted(), false);
    return new RunUpload(
        request.call(),
        request.run(),
        request.nonce(),
        entry.sameAs == null ? 0 : entry.sameAs.id(),
        logs,
        logs == null ? null : RunFacts.guess(logs.blob(), entry.outline.memoryGuess(), reading),
        entry.receivedHash,
        BatchRefusals.timeOfDay(tasks.clock()),
        request.batch(),
        request.suite(),
        request.tags(),
        entry.outline.manifestTags(),
        entry.warnings,
        entry.digest,
        request.early());
  }

  /** That log knows files by folder and hash, and only those that this node has had confirmed. */
  private static void logAcknowledgement(UploadOutcome outcome, FileSlice confirmed) {
    if (ProtocolLog.address() != null && outcome.acknowledges()) {
      FileName own = FileName.parse(confirmed.file());
      FileName named = FileName.parse(outcome.run().logs().file());
      if (own.run().equals(named.run()) && own.hash().equals(named.hash())) {
        ProtocolLog.acknowledged(own.run(), new Blob(own.hash(), 0));
      }
    }
  }
}

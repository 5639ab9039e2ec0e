package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.run.Upload;
import io.cutcheck.cluster.catalog.run.UploadGroup;
import io.cutcheck.cluster.catalog.run.UploadOutcome;
import io.cutcheck.cluster.common.CrashPoint;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.HashedFile;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.upload.PackValidator.Accepted;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes a group of small uploads durable: the store confirms all their logs, and one command
 * records them.
 */
record PackRecorder(UploadRecorder recorder, RandomGenerator random) {
  /**
   * What became of one of them.
   *
   * @param file null for a repeat
   */
  record Recorded(Accepted run, StoredFile file, UploadOutcome outcome) {}

  /**
   * Empty if clean-up has overtaken their files.
   *
   * @param runs the logs of the repeats among them have been confirmed
   */
  List<Recorded> record(List<Accepted> runs, boolean oneFile)
      throws IOException, InterruptedException {
    List<Accepted> fresh = runs.stream().filter(run -> run.trace() != null).toList();
    List<Accepted> repeats = runs.stream().filter(run -> run.trace() == null).toList();
    var uploads = new ArrayList<Upload>();
    if (!fresh.isEmpty()) {
      CrashPoint.UPLOAD_VALIDATED.reach();
      uploads.addAll(oneFile && fresh.size() > 1 ? List.of(storePack(fresh)) : storeEach(fresh));
      CrashPoint.UPLOAD_REPLICATED.reach();
    }
    uploads.add(upload(null, repeats, Collections.nCopies(repeats.size(), null)));
    List<UploadOutcome> outcomes;
    try {
      outcomes = recorder.catalog().execute(new UploadGroup(uploads));
    } catch (Unavailable e) {
      uploads.stream()
          .map(Upload::file)
          .filter(Objects::nonNull)
          .forEach(recorder.store()::discard);
      if (Refusal.is(Refusal.Kind.STALE_FILE, e)) {
        return List.of();
      }
      throw e;
    }
    if (!fresh.isEmpty()) {
      CrashPoint.UPLOAD_RECORDED.reach();
    }
    return matched(Stream.concat(fresh.stream(), repeats.stream()).toList(), uploads, outcomes);
  }

  private static List<Recorded> matched(
      List<Accepted> runs, List<Upload> uploads, List<UploadOutcome> outcomes) {
    var recorded = new ArrayList<Recorded>();
    for (Upload upload : uploads) {
      for (RunUpload entry : upload.runs()) {
        Accepted run = runs.get(recorded.size());
        UploadOutcome outcome = outcomes.get(recorded.size());
        UploadRecorder.logAcknowledgement(
            outcome, entry.logs() == null ? run.upload().found().logs() : entry.logs());
        recorded.add(new Recorded(run, upload.file(), outcome));
      }
    }
    return recorded;
  }

  private Upload storePack(List<Accepted> runs) throws IOException, InterruptedException {
    var pack = new Pack();
    runs.forEach(run -> pack.add(run.tar(), run.blob()));
    List<String> names = runs.stream().map(run -> run.upload().request().run()).toList();
    try (HashedFile logs =
        recorder.store().scratch().write(out -> pack.writeWithNames(names, out))) {
      StoredFile file = recorder.store().storeTrace(Pack.newFolder(random), logs, Optional.empty());
      return upload(file, runs, pack.slices(file));
    }
  }

  private List<Upload> storeEach(List<Accepted> runs) throws IOException, InterruptedException {
    var traces = new ArrayList<RunStore.NewFile>();
    for (Accepted run : runs) {
      traces.add(new RunStore.NewFile(run.upload().request().run(), run.file()));
    }
    List<StoredFile> files = recorder.store().storeTraces(traces);
    return IntStream.range(0, runs.size())
        .mapToObj(
            at -> upload(files.get(at), List.of(runs.get(at)), List.of(files.get(at).whole())))
        .toList();
  }

  private Upload upload(StoredFile file, List<Accepted> runs, List<FileSlice> slices) {
    var entries = new ArrayList<RunUpload>();
    for (Accepted run : runs) {
      var content =
          new UploadRecorder.Content(
              run.blob().hash(), run.manifestTags(), List.of(), run.digest());
      long sameAs = file == null ? run.upload().found().id() : 0;
      RunFacts facts = file == null ? null : UploadRecorder.facts(run.blob(), run.trace());
      entries.add(
          recorder.entry(
              run.upload().request(), sameAs, slices.get(entries.size()), facts, content));
    }
    return new Upload(file, entries);
  }
}

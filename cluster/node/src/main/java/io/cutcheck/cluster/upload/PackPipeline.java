package io.cutcheck.cluster.upload;

import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.jobs.RunValidator;
import io.cutcheck.cluster.store.Pack;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.upload.UploadRecorder.Entry;
import io.cutcheck.cluster.upload.UploadRecorder.Repeat;
import io.cutcheck.trace.EventDigest;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stores small uploads together, and records them with one command. The order is that of a large
 * upload, so each acknowledgement promises the same. Whatever is unusual is left for the {@link
 * UploadPipeline}, and holds up no other.
 */
public record PackPipeline(UploadInspector inspector, UploadRecorder recorder) {
  /** Bounds what a repeat's digest costs here, where it has no permit. */
  private static final int TEXT_A_BYTE = 64;

  private record Part(ArrivedUpload upload, byte[] tar, Blob blob, Entry entry) {}

  /**
   * A receipt for each, in their order.
   *
   * @param oneFile whether their logs are to be one {@link Pack}, or a file each
   */
  List<PackReceipt> take(List<ArrivedUpload> uploads, boolean oneFile)
      throws IOException, InterruptedException {
    var fresh = new ArrayList<Part>();
    var repeats = new ArrayList<Part>();
    for (ArrivedUpload upload : uploads) {
      part(upload).ifPresent((upload.found() == null ? fresh : repeats)::add);
    }
    removeUnconfirmed(repeats);
    List<Part> all = Stream.concat(fresh.stream(), repeats.stream()).toList();
    List<UploadOutcome> outcomes = all.isEmpty() ? List.of() : record(fresh, repeats, oneFile);
    var receipts = new HashMap<ArrivedUpload, PackReceipt>();
    for (int at = 0; at < outcomes.size(); at++) {
      UploadOutcome outcome = outcomes.get(at);
      receipts.put(
          all.get(at).upload,
          new PackReceipt(
              outcome.acknowledges() ? UploadReceipt.of(outcome, List.of()) : null, outcome.why()));
    }
    return uploads.stream().map(it -> receipts.getOrDefault(it, PackReceipt.LEFT_OUT)).toList();
  }

  /** Empty unless it is new, or the very tar that is stored under its name. */
  private Optional<Part> part(ArrivedUpload upload) throws InterruptedException {
    UploadRequest request = upload.request();
    RunRow found = upload.found();
    try {
      byte[] tar = upload.tar().content();
      Blob blob = upload.tar().blob();
      if (found != null && (found.isLost() || !found.facts().tar().equals(blob))) {
        return Optional.empty();
      }
      RunSource logs = RunSource.ofTar(request.run(), tar);
      UploadInspector.Outline outline = inspector.inspect(request, logs);
      // It may be no tar, and a rebuild could then not find the parts of its pack.
      if (outline.isFaulty()) {
        return Optional.empty();
      }
      String digest =
          upload.digest() == null && UploadPipeline.needsDigest(request, found)
              ? EventDigest.of(Traces.read(logs, limitsFor(tar)))
              : upload.digest();
      return Optional.of(
          new Part(
              upload,
              tar,
              blob,
              new Entry(request, found, blob.hash(), outline, List.of(), digest)));
    } catch (RejectedRun | IOException e) {
      return Optional.empty();
    }
  }

  private Limits limitsFor(byte[] tar) {
    Limits most = RunValidator.limits(recorder.limits());
    long text = Math.clamp((long) TEXT_A_BYTE * tar.length, 1, most.logBytes());
    return new Limits(
        most.lineBytes(), most.processes(), most.events(), text, RunValidator.SLACK_BYTES);
  }

  /** Repeats mostly come with their old neighbours, so each stored file is confirmed once. */
  private void removeUnconfirmed(List<Part> repeats) throws IOException, InterruptedException {
    var sound = new HashMap<String, Boolean>();
    for (Part part : repeats) {
      FileSlice logs = part.upload.found().logs();
      if (!sound.containsKey(logs.file())) {
        try {
          recorder.store().confirmTrace(logs, part.upload.tar().hashed());
          sound.put(logs.file(), true);
        } catch (Unavailable e) {
          sound.put(logs.file(), false);
        }
      }
    }
    repeats.removeIf(part -> !sound.get(part.upload.found().logs().file()));
  }

  /** Empty if clean-up has overtaken their files. */
  private List<UploadOutcome> record(List<Part> fresh, List<Part> repeats, boolean oneFile)
      throws IOException, InterruptedException {
    List<Upload> stored =
        fresh.isEmpty()
            ? List.of()
            : oneFile && fresh.size() > 1 ? List.of(storePack(fresh)) : storeEach(fresh);
    try {
      return recorder.commit(
          stored,
          repeats.stream().map(it -> new Repeat(it.entry, it.upload.found().logs())).toList());
    } catch (Unavailable e) {
      if (Refusal.is(Refusal.Kind.STALE_FILE, e)) {
        return List.of();
      }
      throw e;
    }
  }

  private Upload storePack(List<Part> parts) throws IOException, InterruptedException {
    var pack = new Pack();
    parts.forEach(part -> pack.add(part.tar, part.blob));
    List<String> names = parts.stream().map(part -> part.upload.request().run()).toList();
    RunStore store = recorder.store();
    try (HashedFile logs = store.scratch().write(out -> pack.writeWithNames(names, out))) {
      StoredFile file = store.storeTrace(Pack.newFolder(recorder.tasks().random()), logs);
      return recorder.upload(file, parts.stream().map(Part::entry).toList(), pack.slices(file));
    }
  }

  private List<Upload> storeEach(List<Part> parts) throws IOException, InterruptedException {
    var traces = new ArrayList<RunStore.NewFile>();
    for (Part part : parts) {
      traces.add(new RunStore.NewFile(part.upload.request().run(), part.upload.tar().hashed()));
    }
    List<StoredFile> files = recorder.store().storeTraces(traces);
    return IntStream.range(0, parts.size())
        .mapToObj(
            at ->
                recorder.upload(
                    files.get(at), List.of(parts.get(at).entry), List.of(files.get(at).whole())))
        .toList();
  }
}

package io.cutcheck.cluster.s3;

import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.TooLarge;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.store.scratch.ScratchFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import io.cutcheck.trace.IgnoredFiles;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.files.OtherFiles;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Fetches runs that already lie in a bucket, from the folders that the operator has allowed and no
 * others.
 */
public final class SourceBuckets {
  private static final int MOST_ENTRIES = 100_000;
  private static final int DOWNLOADS_AT_ONCE = 16;

  /** What the reading of a file has shown. None of the file is kept. */
  private record Examined(Optional<String> evidence) implements Closeable {
    @Override
    public void close() {
      // Nothing to free.
    }
  }

  /** The operator has not allowed that place. */
  public static final class NotAllowed extends IOException {
    NotAllowed(S3Location location, List<S3Location> allowed) {
      super(
          location
              + " is not in a --source-bucket of this node, which has "
              + (allowed.isEmpty() ? "none" : allowed));
    }
  }

  private final Optional<S3Service> service;
  private final List<S3Location> allowed;
  private final ScratchFolder scratch;

  /** The service may be absent if nothing is allowed. */
  public SourceBuckets(
      Optional<S3Service> service, List<S3Location> allowed, ScratchFolder scratch) {
    this.service = service;
    this.allowed = allowed;
    this.scratch = scratch;
  }

  /** See {@link S3Bucket#entries}. */
  public List<String> entries(S3Location folder) throws IOException {
    requireAllowed(folder);
    S3Bucket bucket = service.orElseThrow().open(folder);
    List<String> entries = bucket.entries(MOST_ENTRIES + 1);
    if (entries.size() > MOST_ENTRIES) {
      throw new Unavailable(folder + " has more than " + MOST_ENTRIES + " entries");
    }
    requireSame(bucket, entries, bucket.entries(MOST_ENTRIES + 1));
    return entries;
  }

  /** A tar, or a folder of logs packed as one. Empty if there is neither. */
  public Optional<ReceivedUpload> fetch(S3Location run, IgnoredFiles ignored, long mostBytes)
      throws IOException, RejectedRun {
    requireAllowed(run);
    try {
      return fetchTarOrFolder(run, ignored, mostBytes);
    } catch (ContentEncoding.Undecodable e) {
      RejectedRun rejected =
          new RejectedRun(List.of(new Problem(Problem.Code.MALFORMED, e.getMessage(), null, 0)));
      rejected.addSuppressed(e);
      throw rejected;
    }
  }

  private Optional<ReceivedUpload> fetchTarOrFolder(
      S3Location run, IgnoredFiles ignored, long mostBytes) throws IOException, RejectedRun {
    Optional<ReceivedUpload> tar = Optional.empty();
    if (!run.key().isEmpty()) {
      S3Bucket parent = service.orElseThrow().open(run.parent());
      S3Bucket.Listed listed = parent.listed(run.name());
      tar = parent.getChecked(run.name(), listed, in -> scratch.upload(in, mostBytes));
    }
    if (tar.isEmpty()) {
      return fetchFolder(run, ignored, mostBytes);
    }
    if (ignored.isEmpty()) {
      return tar;
    }
    try (ReceivedUpload whole = tar.get()) {
      return Optional.of(
          whole
              .hashed()
              .<ReceivedUpload, RejectedRun, RuntimeException>read(
                  file -> pack(RunSource.of(run.name(), file).ignoring(ignored), mostBytes)));
    }
  }

  private ReceivedUpload pack(RunSource run, long mostBytes) throws IOException, RejectedRun {
    ReceivedUpload tar = scratch.upload(out -> Traces.writeTar(run, out));
    if (tar.bytes() > mostBytes) {
      tar.close();
      throw new TooLarge(mostBytes);
    }
    return tar;
  }

  private Optional<ReceivedUpload> fetchFolder(S3Location run, IgnoredFiles ignored, long mostBytes)
      throws IOException, RejectedRun {
    S3Bucket bucket = service.orElseThrow().open(run);
    Map<String, S3Bucket.Listed> paths = bucket.paths(MOST_ENTRIES + 1);
    if (paths.size() > MOST_ENTRIES) {
      String message = "more than " + MOST_ENTRIES + " files";
      throw new RejectedRun(List.of(new Problem(Problem.Code.TOO_LARGE, message, null, 0)));
    }
    if (paths.isEmpty() && bucket.entries(1).isEmpty()) {
      return Optional.empty();
    }
    var files = new ConcurrentHashMap<String, HashedFile>();
    try {
      downloadAll(bucket, paths, ignored, files, mostBytes);
      requireSame(bucket, paths, bucket.paths(MOST_ENTRIES + 1));
      return Optional.of(
          ScratchFile.readAll(files, logs -> pack(RunSource.ofPaths(run.name(), logs), mostBytes)));
    } finally {
      for (HashedFile file : files.values()) {
        file.close();
      }
    }
  }

  private void downloadAll(
      S3Bucket bucket,
      Map<String, S3Bucket.Listed> listed,
      IgnoredFiles ignored,
      Map<String, HashedFile> files,
      long mostBytes)
      throws IOException {
    var bytesLeft = new AtomicLong(mostBytes);
    Function<String, Boolean> download =
        name -> {
          try {
            Optional<HashedFile> file =
                RunSource.matters(name)
                    ? Optional.of(
                        get(
                            bucket,
                            name,
                            listed.get(name),
                            in -> scratch.spool(in, bytesLeft.get())))
                    : standIn(bucket, name, listed.get(name));
            file.ifPresent(
                it -> {
                  files.put(name, it);
                  bytesLeft.addAndGet(-it.blob().bytes());
                });
            return file.isPresent();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    boolean hasManifest = RunSource.hasManifest(listed.keySet());
    try {
      listed.keySet().stream()
          .filter(name -> !ignored.covers(name) && (!hasManifest || RunSource.matters(name)))
          .gather(Gatherers.mapConcurrent(DOWNLOADS_AT_ONCE, download))
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** A few bytes that break the rule on other files as this one does, if it does. */
  private Optional<HashedFile> standIn(S3Bucket bucket, String name, S3Bucket.Listed listed)
      throws IOException {
    if (("/" + name).endsWith("/")
        || listed.bytes() instanceof Long size && OtherFiles.isBlank(name, size)
        || OtherFiles.isExempt(name)) {
      return Optional.empty();
    }
    try (Examined file =
        get(bucket, name, listed, in -> new Examined(OtherFiles.evidenceIn(name, in)))) {
      if (file.evidence().isEmpty()) {
        return Optional.empty();
      }
      byte[] bytes = file.evidence().get().getBytes(StandardCharsets.UTF_8);
      return Optional.of(scratch.spool(new ByteArrayInputStream(bytes), bytes.length));
    }
  }

  private static <T extends Closeable> T get(
      S3Bucket bucket, String name, S3Bucket.Listed listed, Bucket.ObjectReader<T> reader)
      throws IOException {
    return bucket
        .getChecked(name, listed, reader)
        .orElseThrow(
            () -> new Unavailable(bucket.location() + "/" + name + " has just been removed"));
  }

  /** A listing has no checksum, and one that lacks a log or a run could hide a failure. */
  private static void requireSame(S3Bucket bucket, Object listing, Object again)
      throws Unavailable {
    if (!listing.equals(again)) {
      throw new Unavailable("two listings of " + bucket.location() + " differ");
    }
  }

  private void requireAllowed(S3Location location) throws NotAllowed {
    if (allowed.stream().noneMatch(folder -> folder.contains(location))) {
      throw new NotAllowed(location, allowed);
    }
  }
}

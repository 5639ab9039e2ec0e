package io.cutcheck.previous.s3;

import io.cutcheck.cluster.common.S3Location;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.store.HashedFile;
import io.cutcheck.previous.store.ReceivedUpload;
import io.cutcheck.previous.store.ScratchFolder;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  public Optional<ReceivedUpload> fetch(S3Location run, long mostBytes)
      throws IOException, RejectedRun {
    requireAllowed(run);
    Optional<ReceivedUpload> tar = Optional.empty();
    if (!run.key().isEmpty()) {
      S3Bucket parent = service.orElseThrow().open(run.parent());
      S3Bucket.Listed listed = parent.listed(run.name());
      tar = parent.getChecked(run.name(), listed, in -> scratch.upload(in, mostBytes));
    }
    return tar.isPresent() ? tar : fetchFolder(run, mostBytes);
  }

  private Optional<ReceivedUpload> fetchFolder(S3Location run, long mostBytes)
      throws IOException, RejectedRun {
    S3Bucket bucket = service.orElseThrow().open(run);
    Map<String, S3Bucket.Listed> paths = bucket.paths(RunSource::matters, MOST_ENTRIES + 1);
    if (paths.size() > MOST_ENTRIES) {
      String message = "more than " + MOST_ENTRIES + " files";
      throw new RejectedRun(List.of(new Problem(Problem.Code.TOO_LARGE, message, null, 0)));
    }
    if (paths.isEmpty() && bucket.entries(1).isEmpty()) {
      return Optional.empty();
    }
    Path folder = Files.createDirectory(scratch.newPath());
    // A key can be any text, so it is never used as a path on this machine.
    var files = new HashMap<String, Path>();
    paths.forEach((path, _) -> files.put(path, folder.resolve(Integer.toString(files.size()))));
    Path tar = scratch.newPath();
    try {
      downloadAll(bucket, paths, files, mostBytes);
      requireSame(bucket, paths, bucket.paths(RunSource::matters, MOST_ENTRIES + 1));
      try (var out = new BufferedOutputStream(Files.newOutputStream(tar))) {
        Traces.writeTar(RunSource.ofPaths(run.name(), files), out);
      }
      try (InputStream in = Files.newInputStream(tar)) {
        return Optional.of(scratch.upload(in, mostBytes));
      }
    } finally {
      Files.deleteIfExists(tar);
      for (Path file : files.values()) {
        Files.deleteIfExists(file);
      }
      Files.delete(folder);
    }
  }

  private void downloadAll(
      S3Bucket bucket, Map<String, S3Bucket.Listed> listed, Map<String, Path> files, long mostBytes)
      throws IOException {
    var bytesLeft = new AtomicLong(mostBytes);
    Function<String, Path> download =
        name -> {
          try (HashedFile log =
              bucket
                  .getChecked(name, listed.get(name), in -> scratch.spool(in, bytesLeft.get()))
                  .orElseThrow(
                      () ->
                          new Unavailable(
                              bucket.location() + "/" + name + " has just been removed"))) {
            bytesLeft.addAndGet(-log.blob().bytes());
            return Files.move(log.file(), files.get(name));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    try {
      files.keySet().stream().gather(Gatherers.mapConcurrent(DOWNLOADS_AT_ONCE, download)).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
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

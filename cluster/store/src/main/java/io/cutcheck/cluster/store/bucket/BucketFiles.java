package io.cutcheck.cluster.store.bucket;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.Bucket.ObjectInfo;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.SliceReader;
import io.cutcheck.cluster.store.cleanup.Remover;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files in a bucket, by name. A name is its object's key, so the stamp never changes, and a
 * delete that is delayed for any time can't hit a later file. Versions before 3.0 put a file under
 * any number of keys, {@code NAME-TIME-RANDOM}, which a listing finds.
 */
final class BucketFiles implements Remover.Place {
  private static final Logger LOG = LoggerFactory.getLogger(BucketFiles.class);
  private static final Pattern OLDER_KEY =
      Pattern.compile("(.*/[0-9a-f]{64})-[0-9a-f]{16}-[0-9a-f]{16}");

  /** Wrong bytes may be the fault of one gateway or one moment. */
  private static final int ROUNDS = 2;

  private final Bucket bucket;
  private final AtomicLong damaged = new AtomicLong();

  BucketFiles(Bucket bucket) {
    this.bucket = bucket;
  }

  /** Empty for an object that is no file of a run. */
  static Optional<FileName> nameOf(String key) {
    Matcher older = OLDER_KEY.matcher(key);
    return FileName.tryParse(older.matches() ? older.group(1) : key);
  }

  Bucket bucket() {
    return bucket;
  }

  /** Empty if the object store answers, and has no sound copy. */
  <T> Optional<T> read(FileSlice slice, SliceReader.Sink<T> sink) throws IOException {
    FileName file = FileName.parse(slice.file());
    for (int round = 0; round < ROUNDS; round++) {
      for (String key : keysOf(file)) {
        Bucket.ObjectReader<T> reader = in -> report(key, sink.take(in));
        Optional<T> sound =
            SliceReader.isWhole(slice)
                ? bucket.get(key, reader)
                : bucket.get(key, slice.offset(), slice.blob().bytes(), reader);
        if (sound.isPresent()) {
          return sound;
        }
      }
    }
    return Optional.empty();
  }

  /** Needs no room on the disk. */
  boolean hasSound(FileRow file) throws IOException {
    Blob blob = file.blob();
    SliceReader.Sink<Blob> checker =
        in ->
            Sha256.copy(in, OutputStream.nullOutputStream(), Long.MAX_VALUE).equals(blob)
                ? blob
                : null;
    return read(new FileSlice(file.name(), 0, blob), checker).isPresent();
  }

  /** How often it was given wrong bytes. */
  long damaged() {
    return damaged.get();
  }

  @Override
  public long stamp(FileName file) {
    return file.stamp();
  }

  @Override
  public boolean remove(FileName file, long fence) throws IOException {
    if (file.stamp() >= fence) {
      return false;
    }
    for (String key : keysOf(file)) {
      bucket.delete(key);
    }
    return true;
  }

  /** The newest first. */
  private List<String> keysOf(FileName file) throws IOException {
    if (!file.hasOlderForm()) {
      return List.of(file.toString());
    }
    return bucket.list(file.toString()).reversed().stream()
        .map(ObjectInfo::key)
        .filter(key -> nameOf(key).filter(file::equals).isPresent())
        .toList();
  }

  private <T> T report(String key, T result) {
    if (result == null) {
      damaged.incrementAndGet();
      LOG.warn("{}/{} does not match its hash", bucket.location(), key);
    }
    return result;
  }
}

package io.cutcheck.previous.store.bucket;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.TooLarge;
import io.cutcheck.previous.store.HashedFile;
import io.cutcheck.previous.store.ScratchFolder;
import io.cutcheck.previous.store.bucket.BucketLayout.RunObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a run's files from the bucket, and accepts only bytes that have the recorded hash. */
final class BucketReader {
  private static final Logger LOG = LoggerFactory.getLogger(BucketReader.class);

  /** Wrong bytes may be the fault of one gateway or one moment. */
  private static final int ROUNDS = 2;

  private final BucketLayout layout;
  private final ScratchFolder scratch;
  private final AtomicLong damaged = new AtomicLong();

  BucketReader(BucketLayout layout, ScratchFolder scratch) {
    this.layout = layout;
    this.scratch = scratch;
  }

  /** A scratch copy. Empty if the object store answers, and has no sound one. */
  Optional<HashedFile> download(String run, Blob file) throws IOException {
    return firstSound(run, file, in -> soundCopy(in, file));
  }

  /** The same, of this one object. */
  Optional<HashedFile> downloadKey(String key, Blob file) throws IOException {
    return layout.bucket().get(key, in -> soundCopy(in, file));
  }

  /** As {@link #download}, but into memory. */
  Optional<byte[]> bytes(String run, Blob file) throws IOException {
    return firstSound(
        run,
        file,
        in -> {
          byte[] bytes = in.readNBytes(Math.toIntExact(file.bytes() + 1));
          return Sha256.of(bytes).equals(file) ? bytes : null;
        });
  }

  /** Needs no room on the disk. It lists the run in another way too before it says no. */
  boolean hasSound(String run, Blob file) throws IOException {
    Bucket.ObjectReader<Blob> checker =
        in ->
            Sha256.copy(in, OutputStream.nullOutputStream(), Long.MAX_VALUE).equals(file)
                ? file
                : null;
    if (firstSound(run, file, checker).isPresent()) {
      return true;
    }
    for (RunObject object : layout.objectsOf(run)) {
      if (object.content().equals(file.hash())
          && layout.bucket().get(object.key(), checker).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** How often it was given wrong bytes. */
  long damaged() {
    return damaged.get();
  }

  private HashedFile soundCopy(InputStream in, Blob file) throws IOException {
    try {
      HashedFile copy = scratch.spool(in, file.bytes());
      if (copy.blob().equals(file)) {
        return copy;
      }
      copy.close();
      return null;
    } catch (TooLarge wrong) {
      return null;
    }
  }

  private <T> Optional<T> firstSound(String run, Blob file, Bucket.ObjectReader<T> checker)
      throws IOException {
    for (int round = 0; round < ROUNDS; round++) {
      for (RunObject object : layout.copiesOf(run, file).reversed()) {
        Optional<T> sound =
            layout.bucket().get(object.key(), in -> report(object, checker.read(in)));
        if (sound.isPresent()) {
          return sound;
        }
      }
    }
    return Optional.empty();
  }

  private <T> T report(RunObject object, T result) {
    if (result == null) {
      damaged.incrementAndGet();
      LOG.warn("{}/{} does not match its hash", layout.bucket().location(), object.key());
    }
    return result;
  }
}

package io.cutcheck.cluster.store.bucket;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.store.scratch.HashedFile;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Traces that this node has downloaded, kept in its scratch folder in case they are asked for
 * again.
 */
final class TraceCache {
  private static final Logger LOG = LoggerFactory.getLogger(TraceCache.class);
  private static final long MOST_BYTES = 10L << 30;

  private final ScratchFolder scratch;
  private final Cache<Blob, HashedFile> files;

  /** It takes a quarter of the free space at most. */
  TraceCache(ScratchFolder scratch) {
    this.scratch = scratch;
    files =
        Caffeine.newBuilder()
            .maximumWeight(Math.min(MOST_BYTES, scratch.freeBytes() / 4) >> 10)
            .<Blob, HashedFile>weigher((blob, _) -> (int) (blob.bytes() >> 10) + 4)
            .<Blob, HashedFile>removalListener((_, file, _) -> discard(file))
            .executor(Runnable::run)
            .build();
  }

  /** A sound copy, which the caller closes. */
  Optional<HashedFile> get(Blob trace) {
    try {
      if (files.getIfPresent(trace) instanceof HashedFile cached) {
        HashedFile copy = scratch.duplicate(cached);
        if (copy.isSound()) {
          return Optional.of(copy);
        }
        copy.close();
      }
    } catch (IOException e) {
      LOG.debug("the cached copy of {} is of no use", trace, e);
    }
    files.invalidate(trace);
    return Optional.empty();
  }

  void add(HashedFile trace) {
    try {
      files.put(trace.blob(), scratch.duplicate(trace));
    } catch (IOException e) {
      LOG.debug("can't cache {}", trace.blob(), e);
    }
  }

  private static void discard(HashedFile file) {
    try {
      file.close();
    } catch (IOException e) {
      LOG.warn("can't remove {}: {}", file.unchecked(), e.toString());
    }
  }
}

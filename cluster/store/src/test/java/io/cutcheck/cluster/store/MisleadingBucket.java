package io.cutcheck.cluster.store;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Bucket;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** A bucket whose listings are changed on their way. */
record MisleadingBucket(Bucket bucket, UnaryOperator<List<Bucket.ObjectInfo>> change)
    implements Bucket {
  @Override
  public String location() {
    return bucket.location();
  }

  @Override
  public void put(String key, Path file, Blob content) throws IOException {
    bucket.put(key, file, content);
  }

  @Override
  public void put(String key, byte[] bytes) throws IOException {
    bucket.put(key, bytes);
  }

  @Override
  public boolean putIfAbsent(String key, byte[] bytes) throws IOException {
    return bucket.putIfAbsent(key, bytes);
  }

  @Override
  public <T> Optional<T> get(String key, ObjectReader<T> reader) throws IOException {
    return bucket.get(key, reader);
  }

  @Override
  public void list(String prefix, ObjectVisitor visitor) throws IOException {
    for (ObjectInfo object : change.apply(bucket.list(prefix))) {
      visitor.visit(object);
    }
  }

  @Override
  public void delete(String key) throws IOException {
    bucket.delete(key);
  }
}

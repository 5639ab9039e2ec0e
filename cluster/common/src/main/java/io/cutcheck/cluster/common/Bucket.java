package io.cutcheck.cluster.common;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What the cluster needs of an object store. A put that has returned is durable, and shows in every
 * later listing and read. Keys are relative to the store's own prefix.
 */
public interface Bucket {
  /** One line of a listing. */
  record ObjectInfo(String key, long bytes, Instant modified) {}

  /** Reads an object's bytes. */
  interface ObjectReader<T> {
    T read(InputStream in) throws IOException;
  }

  /** As an operator would write it, such as {@code s3://runs/prod}. */
  String location();

  /** Returns once the object store has confirmed that it has exactly the bytes with this hash. */
  void put(String key, Path file, Blob content) throws IOException;

  void put(String key, byte[] bytes) throws IOException;

  /**
   * A put with {@code If-None-Match: *}. Many services ignore the condition, some only in a race,
   * so nothing safe may rest on it.
   *
   * @return false if the service refused it because the key exists, perhaps from an earlier attempt
   *     of this very call
   */
  boolean putIfAbsent(String key, byte[] bytes) throws IOException;

  /** Empty if there is no such object, or if the reader returns null. */
  <T> Optional<T> get(String key, ObjectReader<T> reader) throws IOException;

  /** The same for so many bytes from an offset on. The reader may be given fewer, or more. */
  default <T> Optional<T> get(String key, long offset, long bytes, ObjectReader<T> reader)
      throws IOException {
    return get(
        key,
        in -> {
          in.readNBytes(Math.toIntExact(offset));
          return reader.read(in);
        });
  }

  /** Passes on the objects whose keys begin with the prefix, in the order of their keys. */
  void list(String prefix, ObjectVisitor visitor) throws IOException;

  /** Takes a listing line by line. */
  interface ObjectVisitor {
    void visit(ObjectInfo object) throws IOException;
  }

  default List<ObjectInfo> list(String prefix) throws IOException {
    var objects = new ArrayList<ObjectInfo>();
    list(prefix, objects::add);
    return objects;
  }

  /** Removes the parts of large puts that began before then and never ended. No object goes. */
  default void abortPutsBefore(String prefix, Instant begun) throws IOException {}

  /** Does nothing if there is no such object. */
  void delete(String key) throws IOException;
}

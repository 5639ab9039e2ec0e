package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.Unavailable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** A bucket in memory. Requests take no time and never fail, unless a gateway makes them. */
public final class MemoryBucket implements Bucket {
  /** Sees each request first. It may delay it, fail it, or keep its effect and run that later. */
  public interface Gateway {
    void pass(String verb, String key, Runnable effect) throws IOException, InterruptedException;
  }

  private final NavigableMap<String, byte[]> objects;
  private final boolean honoursConditions;
  private final Gateway gateway;

  public MemoryBucket(boolean honoursConditions) {
    this(new ConcurrentSkipListMap<>(), honoursConditions, (_, _, _) -> {});
  }

  private MemoryBucket(
      NavigableMap<String, byte[]> objects, boolean honoursConditions, Gateway gateway) {
    this.objects = objects;
    this.honoursConditions = honoursConditions;
    this.gateway = gateway;
  }

  /** The same objects, as a client sees them whose requests take this way. */
  public MemoryBucket through(Gateway way) {
    return new MemoryBucket(objects, honoursConditions, way);
  }

  /** The objects themselves, for a test to inspect or damage. */
  public NavigableMap<String, byte[]> objects() {
    return objects;
  }

  @Override
  public String location() {
    return "s3://memory";
  }

  @Override
  public void put(String key, Path file, Blob content) throws IOException {
    put(key, Files.readAllBytes(file));
  }

  @Override
  public void put(String key, byte[] bytes) throws IOException {
    byte[] copy = bytes.clone();
    request("PUT", key, () -> objects.put(key, copy));
  }

  @Override
  public boolean putIfAbsent(String key, byte[] bytes) throws IOException {
    if (!honoursConditions) {
      put(key, bytes);
      return true;
    }
    byte[] copy = bytes.clone();
    var stored = new AtomicBoolean();
    request("PUT", key, () -> stored.set(objects.putIfAbsent(key, copy) == null));
    return stored.get();
  }

  @Override
  public <T> Optional<T> get(String key, ObjectReader<T> reader) throws IOException {
    request("GET", key, () -> {});
    byte[] bytes = objects.get(key);
    return Optional.ofNullable(bytes == null ? null : reader.read(new ByteArrayInputStream(bytes)));
  }

  @Override
  public void list(String prefix, ObjectVisitor visitor) throws IOException {
    request("LIST", prefix, () -> {});
    for (var object : List.copyOf(objects.subMap(prefix, prefix + '\uffff').entrySet())) {
      visitor.visit(new ObjectInfo(object.getKey(), object.getValue().length, Instant.EPOCH));
    }
  }

  @Override
  public void delete(String key) throws IOException {
    request("DELETE", key, () -> objects.remove(key));
  }

  private void request(String verb, String key, Runnable effect) throws IOException {
    try {
      gateway.pass(verb, key, effect);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the request was interrupted", e);
    }
    effect.run();
  }
}

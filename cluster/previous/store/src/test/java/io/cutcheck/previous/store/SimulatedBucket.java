package io.cutcheck.previous.store;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.simulation.SimulatedNode;
import io.cutcheck.previous.store.bucket.Bucket;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * A bucket in memory. Requests take time, and in an outage they fail, land late or return wrong
 * bytes.
 */
final class SimulatedBucket {
  private static final int RIGHT_IN_BETWEEN = 8;

  private record Stored(byte[] bytes, Instant modified) {}

  /** Sees each request first. It may delay it, fail it, or keep its effect for later. */
  interface Gateway {
    void pass(String verb, String key, Runnable effect) throws IOException, InterruptedException;
  }

  private final SimulatedCluster cluster;
  private final NavigableMap<String, Stored> objects = new TreeMap<>();
  private final Map<String, NavigableMap<String, Stored>> lastListed = new HashMap<>();
  private final Map<String, Integer> rightAnswers = new HashMap<>();
  private boolean faulty;
  private boolean misleading;
  private Gateway gateway = (_, _, _) -> {};
  private UnaryOperator<String> listedInstead = prefix -> prefix;

  SimulatedBucket(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Another service, to which all objects were copied. */
  SimulatedBucket copy() {
    var copy = new SimulatedBucket(cluster);
    copy.objects.putAll(objects);
    return copy;
  }

  void setFaulty(boolean faulty) {
    this.faulty = faulty;
  }

  /** Some requests are slow or take effect twice, and some answers are old or find nothing. */
  void setMisleading(boolean misleading) {
    this.misleading = misleading;
  }

  void setGateway(Gateway gateway) {
    this.gateway = gateway;
  }

  /** A listing gets the answer for the prefix that this makes of its own. */
  void mixUpListings(UnaryOperator<String> listedInstead) {
    this.listedInstead = listedInstead;
  }

  void lose(String prefix) {
    objects.keySet().removeIf(key -> key.startsWith(prefix));
  }

  /** The objects keep their sizes. */
  void overwrite(String prefix) {
    objects
        .subMap(prefix, prefix + "~")
        .replaceAll((_, old) -> new Stored(new byte[old.bytes().length], old.modified()));
  }

  /** What the keys of the run's objects begin with: a hash, or "manifest". */
  List<String> contentsOf(String run) {
    String folder = "runs/" + run + "/";
    return objects.keySet().stream()
        .filter(key -> key.startsWith(folder))
        .map(key -> key.substring(folder.length()).split("-")[0])
        .toList();
  }

  Bucket seenBy(SimulatedNode node) {
    return new Bucket() {
      @Override
      public String location() {
        return "s3://simulated";
      }

      @Override
      public void put(String key, Path file, Blob content) throws IOException {
        put(key, Files.readAllBytes(file));
      }

      @Override
      public void put(String key, byte[] bytes) throws IOException {
        write(node, "PUT", key, () -> objects.put(key, new Stored(bytes, cluster.clock().now())));
      }

      @Override
      public void delete(String key) throws IOException {
        write(node, "DELETE", key, () -> objects.remove(key));
      }

      @Override
      public <T> Optional<T> get(String key, ObjectReader<T> reader) throws IOException {
        travel(node);
        pass("GET", key, () -> {});
        if (!objects.containsKey(key) || answersWrongly(key)) {
          return Optional.empty();
        }
        byte[] bytes = objects.get(key).bytes().clone();
        bytes[0] ^= (byte) (fails() ? 1 : 0);
        return Optional.ofNullable(reader.read(new ByteArrayInputStream(bytes)));
      }

      @Override
      public void list(String asked, ObjectVisitor visitor) throws IOException {
        travel(node);
        pass("LIST", asked, () -> {});
        String prefix = listedInstead.apply(asked);
        NavigableMap<String, Stored> listed = new TreeMap<>(objects.subMap(prefix, prefix + "~"));
        NavigableMap<String, Stored> earlier = lastListed.put(prefix, listed);
        if (answersWrongly(prefix)) {
          listed = earlier == null || cluster.random().nextBoolean() ? new TreeMap<>() : earlier;
        }
        for (var object : listed.entrySet()) {
          visitor.visit(
              new ObjectInfo(
                  object.getKey(), object.getValue().bytes().length, object.getValue().modified()));
        }
      }
    };
  }

  private void pass(String verb, String key, Runnable effect) throws IOException {
    try {
      gateway.pass(verb, key, effect);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the request was interrupted", e);
    }
  }

  private void write(SimulatedNode node, String verb, String key, Runnable effect)
      throws IOException {
    travel(node);
    pass(verb, key, effect);
    if (fails()) {
      later(effect);
      throw new Unavailable("the request timed out");
    }
    effect.run();
    if (misleads()) {
      later(effect);
    }
  }

  private void later(Runnable effect) {
    cluster
        .clients()
        .once(
            "a late request",
            () -> {
              cluster.clock().sleep(Duration.ofMillis(cluster.random().nextInt(30_000)));
              effect.run();
            });
  }

  private void travel(SimulatedNode node) throws Unavailable {
    try {
      cluster
          .clock()
          .sleep(Duration.ofMillis(cluster.random().nextInt(1, misleads() ? 10_000 : 50)));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the request was interrupted", e);
    }
    if (node.isKilled() || fails()) {
      throw new Unavailable("the object store does not answer");
    }
  }

  /** Never twice running about one folder: nothing helps against a store that sticks to a lie. */
  private boolean answersWrongly(String key) {
    String folder = key.substring(0, key.lastIndexOf('/') + 1);
    boolean wrong = rightAnswers.merge(folder, 1, Integer::sum) > RIGHT_IN_BETWEEN && misleads();
    if (wrong) {
      rightAnswers.remove(folder);
    }
    return wrong;
  }

  private boolean misleads() {
    return misleading && cluster.random().nextInt(10) == 0;
  }

  private boolean fails() {
    return faulty && cluster.random().nextInt(6) == 0;
  }
}

package io.cutcheck.cluster.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * Keeps generated runs on disk, and makes each when it is first asked for. Safe for many threads.
 */
public final class RunCache implements Closeable {
  /** A run's tar, and each query's true status by its name. */
  record Item(Path tar, JsonNode truth) {}

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long HEAP_A_GENERATOR = 400L << 20;

  private final Path folder;
  private final boolean keep;
  private final int generators;
  private final Semaphore generating;

  /** Runs stay for another night. */
  public static RunCache keptIn(Path folder) throws IOException {
    return new RunCache(Files.createDirectories(folder), true);
  }

  /** Each run is deleted once it has been used. */
  public static RunCache temporary() throws IOException {
    return new RunCache(Files.createTempDirectory("cutcheck-night-"), false);
  }

  private RunCache(Path folder, boolean keep) {
    this.folder = folder;
    this.keep = keep;
    Runtime runtime = Runtime.getRuntime();
    generators =
        Math.clamp(runtime.maxMemory() / HEAP_A_GENERATOR, 1, runtime.availableProcessors());
    generating = new Semaphore(generators);
  }

  int generators() {
    return generators;
  }

  Item get(Recipe recipe) throws IOException, InterruptedException {
    Path tar = file(recipe, ".tar");
    Path truth = file(recipe, ".json");
    if (!Files.exists(tar)) {
      generating.acquire();
      try {
        GeneratedRun run = Generator.generate(recipe);
        Files.writeString(truth, run.expected());
        Files.move(run.writeTar(file(recipe, ".part")), tar, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        generating.release();
      }
    }
    return new Item(tar, JSON.readTree(truth.toFile()));
  }

  void release(Recipe recipe) throws IOException {
    if (!keep) {
      Files.deleteIfExists(file(recipe, ".tar"));
      Files.deleteIfExists(file(recipe, ".json"));
    }
  }

  @Override
  public void close() throws IOException {
    if (!keep) {
      try (Stream<Path> left = Files.list(folder)) {
        for (Path file : left.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(folder);
    }
  }

  private Path file(Recipe recipe, String ending) {
    return folder.resolve(
        "%016x-%d-%d-%s%s"
            .formatted(recipe.seed(), recipe.processes(), recipe.events(), recipe.shape(), ending));
  }
}

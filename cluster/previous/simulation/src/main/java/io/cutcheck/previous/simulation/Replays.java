package io.cutcheck.previous.simulation;

import io.cutcheck.previous.simulation.SimulatedCluster.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Plays a scenario here or in a new JVM, which has other identity hashes and another order for
 * {@code Set.of}. A history that its seed does not determine could fail by chance.
 */
public final class Replays {
  private Replays() {}

  /** For each seed, when its history ended and what its generator had come to by then. */
  public static List<String> here(Class<? extends Scenario> type, int histories)
      throws ReflectiveOperationException {
    var constructor = type.getDeclaredConstructor();
    constructor.setAccessible(true);
    Scenario scenario = constructor.newInstance();
    var ends = new ArrayList<String>();
    for (long seed = 0; seed < histories; seed++) {
      SimulatedCluster.play(
          seed,
          cluster -> {
            scenario.play(cluster);
            ends.add(cluster.clock().now() + " " + cluster.random().nextLong());
          });
    }
    return ends;
  }

  /** The same, from a process that leaves its files in that folder. */
  public static List<String> inAnotherJvm(
      Class<? extends Scenario> type, int histories, Path folder)
      throws IOException, InterruptedException {
    Path ends = folder.resolve("ends");
    Path output = folder.resolve("output");
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-ea",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--class-path=" + System.getProperty("java.class.path"),
                Replays.class.getName(),
                type.getName(),
                Integer.toString(histories),
                ends.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      if (jvm.waitFor() != 0) {
        throw new AssertionError("the other JVM failed: " + Files.readString(output));
      }
    } finally {
      jvm.destroyForcibly();
    }
    return Files.readAllLines(ends);
  }

  public static void main(String[] args) throws IOException, ReflectiveOperationException {
    var type = Class.forName(args[0]).asSubclass(Scenario.class);
    Files.write(Path.of(args[2]), here(type, Integer.parseInt(args[1])));
  }
}

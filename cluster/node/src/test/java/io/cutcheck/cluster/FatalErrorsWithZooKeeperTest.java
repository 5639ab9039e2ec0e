package io.cutcheck.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.FatalErrors;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real process runs a ZooKeeper server, whose library has its own idea of a thread's death. */
class FatalErrorsWithZooKeeperTest {
  @Test
  void anErrorThatEndsAThreadStillEndsTheProcess(@TempDir Path folder) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder(
                java, "-Xmx256m", "-cp", classes, getClass().getName(), folder.toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes());

    assertThat(process.waitFor()).as(output).isEqualTo(4);
  }

  static void main(String[] arguments) throws Exception {
    FatalErrors.arm();
    try {
      LoneServer.start(Path.of(arguments[0]));
      Runnable failing =
          () -> {
            throw new StackOverflowError();
          };
      Thread.ofPlatform().start(failing).join();
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }
}

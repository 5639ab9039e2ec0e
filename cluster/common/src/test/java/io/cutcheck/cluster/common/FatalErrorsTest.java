package io.cutcheck.cluster.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A real process loses a thread. It exits with 0 only if it has stayed up. */
class FatalErrorsTest {
  private static final List<long[]> HOARD = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "full heap, 4",
    "vital thread, 4",
    "task, 4",
    "other thread, 0",
    "passing shortage, 0"
  })
  void aProcessThatCannotGoOnExits(String loss, int exit) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process process =
        new ProcessBuilder(java, "-Xmx16m", "-cp", classes, FatalErrorsTest.class.getName(), loss)
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes());

    assertThat(process.waitFor()).as(output).isEqualTo(exit);
  }

  static void main(String[] arguments) throws InterruptedException {
    FatalErrors.arm();
    Runnable bug =
        () -> {
          throw new IllegalStateException("a bug");
        };
    switch (arguments[0]) {
      case "full heap" -> Thread.ofPlatform().start(FatalErrorsTest::fillHeap).join();
      case "vital thread" ->
          Thread.ofPlatform().uncaughtExceptionHandler(FatalErrors::lost).start(bug).join();
      case "passing shortage" ->
          Thread.ofPlatform()
              .start(FatalErrors.outlastingFullHeap(FatalErrorsTest::failOnce))
              .join();
      case "task" -> {
        new BackgroundTasks().once("a task", FatalErrorsTest::fillHeap);
        Thread.sleep(Duration.ofSeconds(60));
      }
      default -> Thread.ofPlatform().start(bug).join();
    }
  }

  private static void failOnce() {
    if (HOARD.isEmpty()) {
      HOARD.add(new long[0]);
      throw new OutOfMemoryError();
    }
  }

  private static void fillHeap() {
    for (int size = 1 << 16; ; ) {
      try {
        HOARD.add(new long[size]);
      } catch (OutOfMemoryError e) {
        if (size == 0) {
          throw e;
        }
        size /= 16;
      }
    }
  }
}

package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultTest {
  private static final OutOfMemoryError FULL = new OutOfMemoryError("Java heap space");

  /** Runs out of heap when it is first used. */
  private static final class Unlucky {
    static final int VALUE = fail();

    private static int fail() {
      throw new OutOfMemoryError("Java heap space");
    }
  }

  @Test
  void aLackOfMemoryIsSeenThroughAnyWrapping() {
    for (Throwable thrown :
        List.of(
            FULL,
            new AssertionError("Call to zstd_java_createDCtx failed", FULL),
            new IOException(new IllegalStateException(FULL)))) {
      assertThat(Fault.of(thrown)).isEqualTo(new Fault(Fault.Kind.MEMORY, FULL));
    }
  }

  @Test
  void soIsOneThatHasLeftAClassUnusable() {
    assertThatThrownBy(() -> assertThat(Unlucky.VALUE).isZero())
        .isInstanceOf(OutOfMemoryError.class);
    assertThatThrownBy(() -> assertThat(Unlucky.VALUE).isZero())
        .isInstanceOf(NoClassDefFoundError.class)
        .matches(it -> Fault.of(it).isOfMemory());
  }

  @Test
  void theDiskIsToldFromABug() {
    var disk = new IOException("Input/output error");
    assertThat(Fault.of(new IllegalStateException(new UncheckedIOException(disk))))
        .isEqualTo(new Fault(Fault.Kind.DISK, disk));
    var bug = new IllegalStateException(new NullPointerException());
    assertThat(Fault.of(bug)).isEqualTo(new Fault(Fault.Kind.BUG, bug));
  }

  @Test
  void whoeverReadsARunGetsAPlainLackOfMemory() {
    Runnable task =
        () -> {
          throw new AssertionError("Call to zstd_java_createDCtx failed", FULL);
        };
    assertThatThrownBy(() -> new ParallelTasks(3).run(List.of(task, task, task))).isSameAs(FULL);
  }
}

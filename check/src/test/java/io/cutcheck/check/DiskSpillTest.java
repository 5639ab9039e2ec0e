package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.detect.search.Spill;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DiskSpillTest {
  /** The sum climbs from 0 to 60 in steps of 1 or 2, so it can't jump over both 41 and 42. */
  private static final Question WALL =
      Question.adHoc("definitely (sum(p.x for p in procs) + 1) // 2 % 100 == 21");

  @TempDir private Path folder;

  private static Trace climbers() {
    Map<String, String> logs = new HashMap<>();
    for (int process = 0; process < 6; process++) {
      StringBuilder log = new StringBuilder();
      for (int x : new int[] {1, 3, 4, 6, 7, 9, 10}) {
        log.append("{\"set\":{\"x\":").append(x).append("}}\n");
      }
      logs.put("n" + process + ".jsonl", log.toString());
    }
    return new RandomRun("climbers", logs).trace();
  }

  private static Verdict check(Spill spill) {
    return new Checker(climbers()).check(WALL, CheckOptions.DEFAULT.withSpill(spill));
  }

  @Test
  void aSearchThatSpillsGivesTheSameVerdictAndLeavesNoFile() {
    Verdict spilled = check(new DiskSpill(folder, 1_000, 0));
    assertThat(spilled.status()).isEqualTo(Status.HELD);
    assertThat(spilled.outcome()).isEqualTo(check(Spill.inMemory()).outcome());
    assertThat(folder).isEmptyDirectory();
  }

  /** The file has no name any more, but Linux shows it among the process's open ones. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void neitherZerosNorASoundBlockFromAnotherPlacePass() throws IOException {
    try (Spill.Shelf shelf = new DiskSpill(folder, 0, 0).open()) {
      long first = shelf.put(new byte[] {1, 2, 3});
      long second = shelf.put(new byte[] {4, 5, 6});
      try (var file = new RandomAccessFile(openSpillFile().toFile(), "rw")) {
        byte[] record = new byte[(int) (second - first)];
        file.readFully(record);
        file.write(record);
        file.seek(first);
        file.write(new byte[record.length]);
      }
      assertThatThrownBy(() -> shelf.get(first)).hasMessageContaining("changed on disk");
      assertThatThrownBy(() -> shelf.get(second)).hasMessageContaining("changed on disk");
    }
  }

  private Path openSpillFile() throws IOException {
    Path real = folder.toRealPath();
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      return open.filter(link -> leadsInto(link, real)).findFirst().orElseThrow();
    }
  }

  private static boolean leadsInto(Path link, Path folder) {
    try {
      return Files.readSymbolicLink(link).startsWith(folder);
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }

  @Test
  void aFullDiskIsAFailureAndNoVerdict() {
    assertThatThrownBy(() -> check(new DiskSpill(folder, 1_000, Long.MAX_VALUE)))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("nearly full");
  }
}

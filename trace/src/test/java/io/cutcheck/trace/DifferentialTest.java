package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The reader against {@link ReferenceReader}, on random runs, whole and damaged. */
class DifferentialTest {
  private static final List<String> INSERTS =
      List.of(
          "0",
          "1",
          "9",
          "-",
          ".",
          "e",
          "\"",
          "\\",
          ",",
          ":",
          "{",
          "}",
          "[",
          "]",
          " ",
          "\n",
          "\0",
          "\u00c0",
          "\u0080",
          "x",
          "true",
          "null",
          "\"x\":1,",
          "\"y\":1,",
          "\"x\":null,",
          "\"x\":{},",
          "\"terms\":1,",
          "\"terms\":null,",
          "\"1\":true,",
          "\"1\":{},",
          "\"seq\":1,",
          "\"to\":\"A\",",
          "\"set\":{},");

  @Test
  void validRunsGiveTheSameTrace() {
    FreshSeeds.times(
        400,
        random -> {
          assertThat(ReferenceReader.assertAgrees(RandomLogs.of(random, random.nextInt(300))))
              .isEmpty();
        });
  }

  /** Long enough to span chunks, fill blocks, and use up the lessons and places for shapes. */
  @Test
  void longRunsGiveTheSameTrace() {
    FreshSeeds.times(
        6,
        random -> {
          assertThat(ReferenceReader.assertAgrees(RandomLogs.of(random, 12_000))).isEmpty();
        });
  }

  @Tag("long")
  @Test
  void damagedRunsGiveTheSameTraceOrATrueProblem() throws IOException {
    var seen = EnumSet.noneOf(Problem.Code.class);
    for (int seed = 0; seed < Integer.getInteger("rounds", 6000); seed++) {
      var random = new Random(seed);
      Map<String, byte[]> logs = RandomLogs.of(random, 60);
      String process = List.copyOf(logs.keySet()).get(random.nextInt(logs.size()));
      String log = new String(logs.get(process), ISO_8859_1);
      logs.put(process, damage(log, random).getBytes(ISO_8859_1));
      try {
        seen.addAll(ReferenceReader.assertAgrees(logs));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(EnumSet.complementOf(seen))
        .containsExactly(Problem.Code.EMPTY_RUN, Problem.Code.TOO_LARGE);
  }

  private static String damage(String log, Random random) {
    int at = random.nextInt(log.length() + 1);
    String rest = log.substring(Math.min(log.length(), at + random.nextInt(2)));
    return switch (random.nextInt(6)) {
      case 0 -> log.substring(0, at) + rest;
      case 1 -> moveLines(log.replaceAll("\"seq\":\\d+,?", ""), random);
      case 2 ->
          log.substring(0, at) + log.substring(at).replaceFirst("\"to\":\"\\w+\"", "\"to\":\"A\"");
      case 3 ->
          log.substring(0, at)
              + log.substring(at)
                  .replaceFirst("\"[xyz]\"", "\"" + "xyz".charAt(random.nextInt(3)) + "\"");
      default -> log.substring(0, at) + INSERTS.get(random.nextInt(INSERTS.size())) + rest;
    };
  }

  private static String moveLines(String log, Random random) {
    var lines = new ArrayList<>(List.of(log.split("\n", -1)));
    int one = random.nextInt(lines.size());
    int other = random.nextInt(lines.size());
    if (random.nextBoolean()) {
      Collections.swap(lines, one, other);
    } else {
      lines.set(one, lines.get(other));
    }
    return String.join("\n", lines);
  }
}

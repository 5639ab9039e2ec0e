package io.cutcheck.verify.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.testkit.Seeds;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ColumnLogLinesTest {
  private static final class Lines implements LogFiles.LogReader {
    final List<JsonNode> all = new ArrayList<>();

    @Override
    public void startLog(String process) {}

    @Override
    public void addLine(JsonNode line) {
      all.add(line);
    }

    @Override
    public void endLog() {}
  }

  @Test
  void theManualsExampleIsWhatItSays() throws Exception {
    String page = Files.readString(Path.of("../docs/column-logs.md"));
    String listing = page.substring(page.indexOf("```\n89 43") + 4);
    String hex =
        listing
            .substring(0, listing.indexOf("```"))
            .lines()
            .map(line -> line.substring(0, 40).replace(" ", ""))
            .collect(Collectors.joining());

    assertThat(read(HexFormat.of().parseHex(hex)).orElseThrow().toString())
        .isEqualTo(
            "[{'init':{'up':false}}, {'ts':'1.5','send':[{'id':'m1','to':'b'}]},"
                .concat(" {'ts':'2.0','set':{'up':true}}, {'end':2}]")
                .replace('\'', '"'));
  }

  @Test
  void randomLogsComeBackAsTheyWere() {
    Seeds.fresh(
        2_000,
        seed -> {
          Random random = new Random(seed);
          List<JsonNode> lines = new AwkwardLines(seed).lines(random.nextInt(60));
          assertComesBack(lines, EncodedLines.of(lines, () -> random.nextInt(20) == 0));
        });
  }

  @Test
  void soDoLongOnesWithHugeEvents() {
    List<JsonNode> lines = new AwkwardLines(1).lines(60_000);
    for (int at : new int[] {5, 6, 30_000}) {
      ((ObjectNode) lines.get(at)).put("label", "x".repeat(at % 2 == 0 ? 9 << 20 : 3 << 19));
    }
    assertComesBack(lines, EncodedLines.of(lines, () -> false));
  }

  @Test
  void everyFlippedBitIsNoticedAndACutLosesTheEnd() {
    List<JsonNode> lines = new AwkwardLines(2).lines(12);
    lines.removeIf(line -> line.has("end"));
    lines.add(JsonNodeFactory.instance.objectNode().put("end", 12L));
    Random random = new Random(2);
    byte[] log = EncodedLines.of(lines, random::nextBoolean);
    for (int bit = 0; bit < 8 * log.length; bit++) {
      byte[] flipped = log.clone();
      flipped[bit / 8] ^= (byte) (1 << bit % 8);
      assertThat(read(flipped)).as("bit " + bit).isEmpty();
    }
    for (int length = 0; length < log.length; length++) {
      assertThat(read(Arrays.copyOf(log, length)).orElse(List.of())).noneMatch(it -> it.has("end"));
    }
  }

  @Test
  void aChangedBodyUnderARightChecksumIsRefusedOrIsAnotherLog() {
    int refused = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      byte[] log = EncodedLines.of(new AwkwardLines(seed).lines(4), () -> false);
      log[17 + random.nextInt(log.length - 17)] = (byte) (random.nextInt(256) >> random.nextInt(8));
      Optional<List<JsonNode>> lines = read(EncodedLines.withRightChecksums(log));
      refused += lines.isEmpty() ? 1 : 0;
      // A block for each event, since a name may now have two types.
      lines
          .filter(all -> all.stream().noneMatch(line -> line.has("meta")))
          .ifPresent(all -> assertComesBack(all, EncodedLines.of(all, () -> true)));
    }
    assertThat(refused).isBetween(5_000, 19_000);
  }

  @Test
  void aTapeThatCommitsMoreThanThereIsIsRefused() {
    byte[] tape = HexFormat.of().parseHex("894354500d0a0001" + "0100000000000000" + "0".repeat(16));
    assertThatThrownBy(() -> ColumnLogLines.withTape(new byte[0], tape))
        .hasMessageContaining("short");
  }

  private static void assertComesBack(List<JsonNode> lines, byte[] log) {
    assertThat(read(log).orElseThrow().stream().map(ColumnLogLinesTest::plain).toList())
        .isEqualTo(lines.stream().map(ColumnLogLinesTest::plain).toList());
  }

  /** Without the spelling of its time, and with the order of each patch's keys. */
  private static JsonNode plain(JsonNode line) {
    ObjectNode copy = line.deepCopy();
    if (copy.has("ts") && !copy.get("ts").asText().matches(".*[eE].{9,}")) {
      copy.put("ts", new BigDecimal(copy.get("ts").asText()).stripTrailingZeros().toString());
    }
    line.path(line.has("init") ? "init" : "set")
        .forEachEntry((name, value) -> copy.put("order of " + name, value.toString()));
    return copy;
  }

  private static Optional<List<JsonNode>> read(byte[] log) {
    Lines lines = new Lines();
    try {
      ColumnLogLines.read(new ByteArrayInputStream(log), lines);
      return Optional.of(lines.all);
    } catch (IOException | MisreadLogs e) {
      return Optional.empty();
    }
  }
}

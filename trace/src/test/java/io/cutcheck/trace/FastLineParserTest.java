package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The other tests would pass if the fast reader never read a line. These show that it does. */
class FastLineParserTest {
  private final PartialTrace partial = new PartialTrace(List.of("a"), Limits.DEFAULT);
  private final ShapeLearner shapes = new ShapeLearner();
  private final FastLineParser fast = new FastLineParser(partial, shapes);

  private static byte[] bytes(String line) {
    return Arrays.copyOf(TestRuns.json(line + "\n"), line.length() + 1 + ByteWords.SLACK);
  }

  private void teach(String line) {
    partial.startProcess("a.jsonl");
    byte[] bytes = bytes(line);
    shapes.startLine(bytes, 0);
    new LineParser(partial, shapes).parse(bytes, 0, 0, true);
    partial.endEvent();
  }

  private boolean readsFast(String line) {
    return fast.readLines(bytes(line), 0, line.length() + 1) > 0;
  }

  @Test
  void oneLineTeachesEveryLineOfItsShape() {
    teach(
        "{'ts': 1, 'seq': 1, 'meta': 0, 'label': '', 'set': {'a name longer than one step': 1, 'b':"
            + " true}}");
    assertThat(
            readsFast(
                "{'ts': 2.5, 'seq': 2, 'meta': [{}], 'label': '\\n"
                    + "', 'set': {'a name longer than one step': -123456789, 'b': false}}"))
        .isTrue();
  }

  @Test
  void twoElementsTeachArraysOfAnyLength() {
    teach("{'send':[{'to':'a','id':'1'},{'to':'a','id':'2'}]}");
    assertThat(readsFast("{'send':[{'to':'a','id':'3'}]}")).isTrue();
    assertThat(readsFast("{'send':[" + "{'to':'a','id':'4'},".repeat(9) + "{'to':'a','id':'5'}]}"))
        .isTrue();
  }

  @Test
  void aStuckReaderSaysHowFarItCame() {
    teach("{'ts':1,'set':{'x':1,'y':1}}");
    assertThat(readsFast("{'ts':1,'set':{'x':1,'y':1,'y':1}}")).isFalse();
    assertThat(fast.valuesDone()).isEqualTo(3);
  }
}

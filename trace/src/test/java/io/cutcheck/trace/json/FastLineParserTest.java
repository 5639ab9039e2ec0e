package io.cutcheck.trace.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.trace.MemoryAccount;
import io.cutcheck.trace.TestRuns;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.primitives.ByteWords;
import io.cutcheck.trace.text.StringTable;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The other tests would pass if the fast reader never read a line. These show that it does. */
class FastLineParserTest {
  private final PartialTrace partial =
      new PartialTrace(
          StringTable.of(List.of("a")), 0, 1, 100, new MemoryAccount(new AtomicLong(1 << 20), 0));
  private final ShapeLearner shapes = new ShapeLearner();
  private final FastLineParser fast = new FastLineParser(partial, partial, shapes);

  private final LineParser parser = new LineParser(partial, partial, shapes);

  FastLineParserTest() {
    partial.startProcess("a.jsonl");
  }

  private static byte[] bytes(String line) {
    return Arrays.copyOf(TestRuns.json(line + "\n"), line.length() + 1 + ByteWords.SLACK);
  }

  private void teach(String line) {
    byte[] bytes = bytes(line);
    shapes.startLine(bytes, 0);
    parser.parse(bytes, 0, 0, true);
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
  void twoKeysTeachPatchesOfAnyLength() {
    teach("{'set':{'m':{'a':1,'b':2,'c':null},'n':null,'o':{},'x':1}}");
    assertThat(readsFast("{'set':{'m':{'d':null,'e':5,'f':6,'g':7},'n':null,'o':{},'x':1}}"))
        .isTrue();
    assertThat(readsFast("{'set':{'m':{'d':1,'d':1},'n':null,'o':{},'x':1}}")).isFalse();
  }

  /** The steps from x to y and from y to x form a loop, which no line may go all the way round. */
  @Test
  void namesInEitherOrderDoNotTeachARepeatedName() {
    teach("{'set':{'x':1,'m':{},'y':1,'z':1}}");
    teach("{'set':{'y':1,'x':1}}");
    teach("{'set':{'y':1,'m':{}}}");
    assertThat(readsFast("{'set':{'y':1,'x':1,'m':{}}}")).isTrue();
    assertThat(readsFast("{'set':{'x':1,'m':{},'y':1,'x':1}}")).isFalse();
    partial.endEvent();
    assertThat(readsFast("{'set':{'x':1,'m':{},'y':1,'m':{}}}")).isFalse();
  }

  @Test
  void aStuckReaderSaysHowFarItCame() {
    teach("{'ts':1,'set':{'x':1,'y':1}}");
    assertThat(readsFast("{'ts':1,'set':{'x':1,'y':1,'y':1}}")).isFalse();
    assertThat(fast.valuesDone()).isEqualTo(3);
  }
}

package io.cutcheck.trace;

import static io.cutcheck.trace.TestRuns.rejection;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MapsTest {
  @Test
  void patchesKeepOtherKeysAndNullRemoves() throws Exception {
    String log =
        """
        {'init':{'txn':{'t1':'open'}}}
        {'set':{'txn':{'t2':'open','t1':'open','never':null}}}
        {'set':{'txn':{'t1':null,'t2':'done'}}}
        {'set':{'txn':{'t1':''}}}
        {'set':{'txn':null}}
        """;
    Trace trace = Traces.read(TestRuns.of("a.jsonl", "{'set':{'txn':null}}", "b.jsonl", log));
    MapVariable txn = trace.maps().get("txn");
    assertThat(IntStream.range(0, txn.keyCount()).mapToObj(txn::keyText))
        .containsExactly("t1", "t2");
    assertThat(txn.changeCount()).isEqualTo(7);
    assertThat(IntStream.range(0, 5).mapToObj(state -> txn.contains(1, state, 0)))
        .containsExactly(true, true, false, true, false);
    assertThat(IntStream.range(0, 5).mapToObj(s -> trace.strings().get(txn.valueAt(1, s, 1))))
        .containsExactly("", "open", "done", "done", "");
    assertThat(IntStream.range(0, 5).mapToLong(state -> txn.sizes().valueAt(1, state)))
        .containsExactly(1L, 2L, 1L, 2L, 0L);
    assertThat(txn.changeIn(0, 1, 0)).isNegative();
    assertThat(IntStream.range(txn.firstOfKey(1), txn.firstOfKey(2)).map(txn::changeAt))
        .containsExactly(1, 3, 6);
  }

  @Test
  void keysAreIntegersOnlyIfAllArePlainDecimals() throws Exception {
    String integers = "'0':1,'-7':1,'9223372036854775807':1,'-9223372036854775808':1";
    MapVariable map = mapOf(integers + ",'removed only':null");
    assertThat(map.hasIntegerKeys()).isTrue();
    assertThat(IntStream.range(0, 4).mapToLong(map::keyInteger))
        .containsExactly(0L, -7L, Long.MAX_VALUE, Long.MIN_VALUE);
    for (String other :
        new String[] {
          "", "-", "-0", "07", "+7", "7.0", "9223372036854775808", "-9223372036854775809"
        }) {
      MapVariable mixed = mapOf("'" + other + "':1," + integers);
      assertThat(mixed.hasIntegerKeys()).as(other).isFalse();
      assertThat(mixed.keyOfInteger(0)).isEqualTo(1);
      assertThat(mixed.keyOfInteger(Long.MIN_VALUE)).isEqualTo(4);
      assertThat(mixed.keyOfInteger(7)).isNegative();
    }
    MapVariable dense = mapOf("'5':1,'3':1");
    assertThat(IntStream.rangeClosed(2, 6).map(dense::keyOfInteger))
        .containsExactly(-1, 1, -1, 0, -1);
  }

  @Test
  void keysThatOnlyResembleAnIntegerAreKeptApartFromIt() throws Exception {
    var keys = new ArrayList<String>();
    for (int i = 0; i < 40; i++) {
      keys.addAll(List.of("" + i, "0" + i, i + "x", "-" + i, "0000000" + i));
    }
    String entries = keys.stream().map("'%s':1"::formatted).collect(Collectors.joining(","));
    String line = "{'set':{'m':{" + entries + "}}}\n";
    MapVariable map = Traces.read(TestRuns.of("a.jsonl", line.repeat(3))).maps().get("m");
    assertThat(IntStream.range(0, map.changeCount()).mapToObj(c -> map.keyText(map.key(c))))
        .containsExactlyElementsOf(keys);
  }

  private static MapVariable mapOf(String entries) throws Exception {
    return Traces.read(TestRuns.of("a.jsonl", "{'set':{'m':{" + entries + "}}}")).maps().get("m");
  }

  @Test
  void aMapThatNeverHasAKeyOccursNowhere() throws Exception {
    Trace trace =
        Traces.read(TestRuns.of("a.jsonl", "{'set':{'m':null}}\n{'set':{'m':{'k':null}}}"));
    assertThat(trace.maps()).isEmpty();
    assertThat(trace.variables()).isEmpty();
  }

  @Test
  void badMapsAreRejected() {
    assertRejected("{'m':{'a':1}}", "{'m':{'b':true}}", "type_conflict b.jsonl:1");
    assertRejected("{'m':{}}", "{'m':1}", "type_conflict b.jsonl:1");
    assertRejected("{'m':1}", "{'m':{}}", "type_conflict b.jsonl:1");
    assertRejected("{'m':1}", "{'m':null}", "malformed b.jsonl:1");
    assertRejected("{'m':null}", "{'n':{}}", "malformed a.jsonl:1");
    assertRejected("{}", "{'m':{'a':{}}}", "malformed b.jsonl:1");
    assertRejected("{}", "{'m':{'a':1.5}}", "malformed b.jsonl:1");
    assertRejected("{}", "{'m':{'a':null,'a':1}}", "malformed b.jsonl:1");
    assertRejected("{}", "{'m':{},'m':null}", "malformed b.jsonl:1");
    assertThat(rejection(TestRuns.of("a.jsonl", "{'send':[{'id':'1','to':'a','data':{'m':{}}}]}")))
        .containsExactly("malformed a.jsonl:1");
  }

  private static void assertRejected(String inA, String inB, String problem) {
    RunSource run = TestRuns.of("a.jsonl", "{'set':" + inA + "}", "b.jsonl", "{'set':" + inB + "}");
    assertThat(rejection(run)).containsExactly(problem);
  }
}

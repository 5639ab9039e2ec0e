package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TimestampsTest {
  private static final List<String> NUMBERS =
      List.of(
          """
          0 1 -1 0.5 -0.5 1.5 0.1 0.2 0.3 2.5e-1 1e-18 1e-19 -1e-19 0.999999999999999999 1e19 -1e30
          1799020800123456789 1799020800123456790 1799020800.123456789 17990208001.23456790E-1
          9223372036854775806 9223372036854775807 9223372036854775807.5 9223372036854775808
          -9223372036854775808 -9223372036854775808.5 -9223372036854775807.5 18446744073709551615
          """
              .split("\\s+"));

  @Test
  void aStateHasTheLastTimestampOfItsOwnProcess() throws Exception {
    Timestamps ts =
        Traces.read(
                TestRuns.of(
                    "a.jsonl",
                    "{}\n{'ts':7}\n{}\n{'ts':-2.5}",
                    "b.jsonl",
                    "{}\n{'ts':3e2}",
                    "c.jsonl",
                    "{}"))
            .timestamps();
    assertThat(IntStream.rangeClosed(0, 4).mapToLong(state -> ts.floorAt(0, state)))
        .containsExactly(0L, 0L, 7L, 7L, -3L);
    assertThat(IntStream.rangeClosed(0, 2).mapToLong(state -> ts.floorAt(1, state)))
        .containsExactly(0L, 0L, 300L);
    assertThat(ts.floorAt(2, 1)).isZero();
    assertThat(IntStream.range(0, 7).filter(ts::has)).containsExactly(1, 3, 5);
    assertThat(ts.firstFractional()).isEqualTo(3);
    assertThat(ts.firstBeyond64Bits()).isNegative();
  }

  @Test
  void comparisonsAreExact() throws Exception {
    Timestamps ts = read(NUMBERS.toArray(String[]::new));
    List<BigDecimal> exact = NUMBERS.stream().map(BigDecimal::new).toList();
    for (int a = 0; a < exact.size(); a++) {
      for (int b = 0; b < exact.size(); b++) {
        assertThat(Integer.signum(ts.compare(a, b)))
            .isEqualTo(exact.get(a).compareTo(exact.get(b)));
        for (BigDecimal number : exact) {
          BigDecimal skew = number.abs();
          assertThat(ts.within(skew).precedes(a, b))
              .as("%s + %s < %s", exact.get(a), skew, exact.get(b))
              .isEqualTo(exact.get(a).add(skew).compareTo(exact.get(b)) < 0);
        }
      }
    }
  }

  @Test
  void anyExponentIsRead() throws Exception {
    Timestamps ts = read("0e99999999999999999999", "-1e-99999999999999999999", "1e999999999");
    assertThat(IntStream.range(0, 3).mapToLong(ts::floorOf))
        .containsExactly(0L, -1L, Long.MAX_VALUE);
    assertThat(ts.firstFractional()).isEqualTo(1);
    assertThat(ts.firstIncomparable()).isEqualTo(1);
    assertThat(ts.firstBeyond64Bits()).isEqualTo(2);
    assertThat(read("9223372036854775807.5", "-9223372036854775808").firstBeyond64Bits())
        .isNegative();
    assertThat(read("-9223372036854775808.5").firstBeyond64Bits()).isZero();
  }

  private static Timestamps read(String... numbers) throws Exception {
    String log = Stream.of(numbers).map("{'ts':%s}\n"::formatted).collect(Collectors.joining());
    return Traces.read(TestRuns.of("a.jsonl", log)).timestamps();
  }
}

package io.cutcheck.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadyPointsTest {
  /** Each waits for the next, so a scan from the start would pass all the others every time. */
  @Test
  void thePointsOfOneTickAreEachLookedAtOnce() {
    List<SpanPoint> points =
        IntStream.range(0, 1000)
            .mapToObj(_ -> new SpanPoint(null, SpanPoint.PointKind.START, 0, null))
            .toList();
    IntStream.range(1, points.size())
        .forEach(at -> points.get(at - 1).certainlyAfter.add(points.get(at)));
    AtomicInteger looks = new AtomicInteger();
    ReadyPoints ready =
        new ReadyPoints(
            points,
            point -> {
              looks.incrementAndGet();
              return point.certainlyAfter.stream();
            });
    List<SpanPoint> order = new ArrayList<>();

    while (ready.first().orElse(null) instanceof SpanPoint next) {
      next.placed = true;
      ready.place(next);
      order.add(next);
    }

    assertThat(order).isEqualTo(points.reversed());
    assertThat(looks).hasValue(points.size());
  }
}

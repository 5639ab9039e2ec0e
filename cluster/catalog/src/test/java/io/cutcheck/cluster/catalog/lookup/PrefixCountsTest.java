package io.cutcheck.cluster.catalog.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.lifecycle.DeleteRun;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With enough runs for several landmarks to come and go. */
class PrefixCountsTest {
  private static final int RUNS = 8000;

  private final StockedCatalog stock = new StockedCatalog();

  @Test
  void aPrefixCountsTheRunsThatHaveIt() throws Unavailable {
    var names = new ArrayList<>(IntStream.range(0, RUNS).mapToObj(it -> "r" + it).toList());
    Collections.shuffle(names, new Random(1));
    for (int at = 0; at < RUNS; at++) {
      stock.upload(names.get(at), null, Map.of());
      assertCountedNowAndThen(names.subList(0, at + 1));
    }
    Collections.shuffle(names, new Random(2));
    while (!names.isEmpty()) {
      stock.catalog().execute(new DeleteRun(stock.now(), names.removeLast()));
      assertCountedNowAndThen(names);
    }
  }

  private void assertCountedNowAndThen(List<String> stored) throws Unavailable {
    if (stored.size() % 1000 != 0) {
      return;
    }
    for (String prefix : "a r r1 r2 r3 r4 r5 r6 r7 r9 r12 r777 r7777 ré s é".split(" ")) {
      var filter = new RunFilter(null, new Prefixes(List.of(prefix)), Map.of(), null);
      assertThat(stock.catalog().read(new ListRuns(filter, "", 1, false, true)).count())
          .as("%s among %d", prefix, stored.size())
          .isEqualTo(stored.stream().filter(name -> name.startsWith(prefix)).count());
    }
  }
}

package io.cutcheck.cluster.catalog.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.lifecycle.Pin;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.common.Unavailable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ListRunsTest {
  private static final List<String> PREFIXES =
      List.of("", "a", "a-", "a-1", "b", "c", "é", "b,a-1", "a,a-,c");
  private static final List<String> CURSORS = List.of("", "a", "a-1", "a-10", "b-3", "z");
  private static final List<Map<String, String>> TAGS =
      List.of(Map.of(), Map.of("k", "1"), Map.of("j", "2"), Map.of("k", "1", "j", "2"));

  private final StockedCatalog stock = new StockedCatalog();

  private record Stored(String name, String batch, Map<String, String> tags, boolean pinned) {}

  @Test
  void everyFilterAndPageIsAsIfAllRunsWereWalked() throws Unavailable {
    var random = new Random(1);
    var all = new TreeMap<String, Stored>();
    for (int i = 0; i < 60; i++) {
      var run =
          new Stored(
              (i % 2 == 0 ? "a-" : "b-") + i / 2,
              random.nextBoolean() ? "night" : null,
              TAGS.get(random.nextInt(TAGS.size())),
              random.nextInt(3) == 0);
      stock.upload(run.name(), run.batch(), run.tags());
      stock.catalog().execute(new Pin(stock.now(), run.name(), run.pinned()));
      all.put(run.name(), run);
    }
    for (String batch : Arrays.asList(null, "night", "none")) {
      for (Boolean pinned : Arrays.asList(null, true, false)) {
        for (Map<String, String> tags : TAGS) {
          for (String prefix : PREFIXES) {
            assertListed(
                new RunFilter(batch, new Prefixes(List.of(prefix.split(","))), tags, pinned),
                List.copyOf(all.values()));
          }
        }
      }
    }
  }

  private void assertListed(RunFilter filter, List<Stored> all) throws Unavailable {
    List<String> matching =
        all.stream()
            .filter(run -> filter.batch() == null || filter.batch().equals(run.batch()))
            .filter(run -> filter.pinned() == null || filter.pinned() == run.pinned())
            .filter(run -> run.tags().entrySet().containsAll(filter.tags().entrySet()))
            .map(Stored::name)
            .filter(name -> filter.prefixes().all().stream().anyMatch(name::startsWith))
            .toList();
    for (String after : CURSORS) {
      ListRuns.Page page = stock.catalog().read(new ListRuns(filter, after, 7, true, true));
      assertThat(page.count()).as("%s", filter).isEqualTo(matching.size());
      assertThat(page.names())
          .as("%s after %s", filter, after)
          .isEqualTo(matching.stream().filter(it -> it.compareTo(after) > 0).limit(7).toList());
      assertThat(page.outlines()).map(RunOutline::name).isEqualTo(page.names());
      assertThat(page.cut()).isFalse();
    }
  }

  @Test
  void withinABatchARunHasTheTagsThatTheBatchWasSent() throws Unavailable {
    stock.upload("run", "monday", Map.of("commit", "1"));
    stock.upload("run", "tuesday", Map.of("commit", "2"));

    var monday = new RunFilter("monday", Prefixes.ANY, Map.of("commit", "1"), null);
    assertThat(stock.catalog().read(new ListRuns(monday, "", 1, true, true)).outlines())
        .singleElement()
        .satisfies(run -> assertThat(run.tags()).isEqualTo(Map.of("commit", "1")));
    assertThat(stock.catalog().read(new DescribeRun("run")).orElseThrow().run().tags())
        .isEqualTo(Map.of("commit", "2"));
  }

  @Test
  void aPageOfLongTagsEndsEarlyAndSaysSo() throws Unavailable {
    for (int i = 10; i < 40; i++) {
      stock.upload("run" + i, null, Map.of("long", "x".repeat(100_000)));
    }
    var any = new RunFilter(null, Prefixes.ANY, Map.of(), null);

    ListRuns.Page first = stock.catalog().read(new ListRuns(any, "", 1000, true, true));
    ListRuns.Page rest =
        stock.catalog().read(new ListRuns(any, first.names().getLast(), 1000, true, false));

    assertThat(first.cut()).isTrue();
    assertThat(rest.cut()).isFalse();
    assertThat(first.outlines().size() + rest.outlines().size()).isEqualTo(30);
  }
}

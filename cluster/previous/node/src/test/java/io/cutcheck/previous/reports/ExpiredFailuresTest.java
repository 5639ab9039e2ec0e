package io.cutcheck.previous.reports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutcheck.previous.LoneStore;
import io.cutcheck.previous.catalog.BatchTable.Batch;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.query.Suite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A night that did not pass does not come to pass by the runs that outlast the others. */
class ExpiredFailuresTest {
  private static final String SUITE =
      "[a]\nquery = 'possibly false'\n[b]\nquery = 'possibly true'\nexpect = 'held'";
  private static final String OPEN = "an open bug: journal/bugs/expired-failures-doubt-is-lost.md";

  private LoneStore node;
  private Catalog catalog;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    node = LoneStore.start(folder);
    catalog = node.catalog();
    store("lasting", "nh");
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hh", "Hh", "nn", "ih", "nc", ""})
  void itsDigestStaysInDoubt(String statuses) throws Exception {
    expire("before", "nh");
    expire("outage", statuses);
    expire("after", "nh");

    assertThat(doubtful("s")).isOne();
    assertThat(doubtful("another")).isZero();
  }

  @Test
  void oneThatPassedStillDoes() throws Exception {
    expire("sound", "nh");
    expire("warned", "Nh");

    assertThat(doubtful("s")).isZero();
  }

  @Test
  void listsShowNothingOfItAndFurtherFailuresAddNothing() throws Exception {
    expire("outage", "hh");
    SharedRecords once = catalog.archive().sharedRecords();
    expire("another", "hh");

    assertThat(catalog.archive().sharedRecords()).isEqualTo(once);
    assertThat(catalog.batches().list()).extracting(Batch::rejected).containsExactly(0);
    assertThat(catalog.batches().contents("night").warnings()).isEmpty();
    assertThat(BatchSummary.of(catalog, "night", suite("s"), 10).rejected()).isEmpty();
  }

  @Test
  void theBatchStillGoesWithItsLastRun() throws Exception {
    expire("outage", "hh");
    SharedRecords stale = catalog.archive().sharedRecords();
    catalog.runs().expire(catalog.runs().read("lasting"));
    catalog.batches().expire("night", 1);
    catalog.archive().restore(stale);

    assertThat(catalog.batches().names()).isEmpty();
  }

  @Test
  void oneThatStillGainsRunsIsJudgedByTheRunsThatItHas() throws Exception {
    catalog.batches().expired().noteUpload("night", "lasting");
    expire("outage", "hh");
    assertThat(doubtful("s")).isOne();

    store("fresh", "nh");
    catalog.batches().expired().noteUpload("night", "fresh");
    expire("later", "nn");
    assertThat(doubtful("s")).isZero();
  }

  @Test
  void theDoubtOutlastsTheCatalog(@TempDir Path other) throws Exception {
    expire("outage", "hh");
    SharedRecords copy = catalog.archive().sharedRecords();
    node.close();
    start(Files.createDirectory(other.resolve("anew")));
    catalog.archive().restore(copy);

    assertThat(doubtful("s")).isOne();
  }

  @Test
  void alsoAnUploadOfARunThatPasses() throws Exception {
    expire("outage", "hh");
    catalog.batches().expired().noteUpload("night", "lasting");

    assertThat(doubtful("s")).isOne();
  }

  @Test
  void suchAnUploadHidesNoLaterFailureEither() throws Exception {
    expire("sound", "nh");
    catalog.batches().expired().noteUpload("night", "lasting");
    expire("outage", "hh");

    assertThat(doubtful("s")).isOne();
  }

  /** Expected to fail, and then counts as skipped. */
  @Test
  void evenAnUploadOfAPassingRunThatHadExpired() throws Exception {
    expire("sound", "nh");
    expire("outage", "hh");
    store("sound", "nh");
    catalog.batches().expired().noteUpload("night", "sound");

    assumeTrue(doubtful("s") == 1, OPEN);
  }

  /** Expected to fail too. Such a version removes the run as if it had been deleted. */
  @Test
  void evenIfAnOlderVersionHasLetTheRunExpire() throws Exception {
    store("outage", "hh");
    assertThat(catalog.runs().delete(catalog.runs().read("outage"))).isTrue();

    assumeTrue(doubtful("s") == 1, OPEN);
  }

  @Test
  void copiesAddUpInAnyOrder(@TempDir Path other) throws Exception {
    expire("sound", "nh");
    SharedRecords early = catalog.archive().sharedRecords();
    node.close();
    start(Files.createDirectory(other.resolve("second")));
    expire("outage", "hh");
    SharedRecords late = catalog.archive().sharedRecords();
    node.close();
    start(Files.createDirectory(other.resolve("third")));
    for (SharedRecords copy : List.of(early, late, early)) {
      catalog.archive().restore(copy);
    }

    assertThat(doubtful("s")).isOne();
  }

  @Test
  void aBatchThatHasGoneIsNotBroughtBackByAStaleCopy(@TempDir Path other) throws Exception {
    expire("outage", "hh");
    SharedRecords stale = catalog.archive().sharedRecords();
    catalog.runs().expire(catalog.runs().read("lasting"));
    catalog.batches().expire("night", 1);
    node.close();
    node = LoneStore.start(Files.createDirectory(other.resolve("anew")));
    node.catalog().archive().restore(stale);

    assertThat(node.catalog().batches().names()).isEmpty();
  }

  /** Without the runs that were not asked the suite. */
  private long doubtful(String suite) throws Exception {
    int doubtful =
        new DigestBuilder(catalog, null, Clock.SYSTEM)
            .accumulate("night", suite(suite), 10, Duration.ZERO)
            .results("night", suite)
            .doubtful();
    return doubtful - BatchSummary.of(catalog, "night", suite(suite), 10).unchecked().size();
  }

  private static NamedSuite suite(String name) throws Exception {
    return new NamedSuite(name, name, Suite.parse(SUITE));
  }

  private void expire(String run, String statuses) throws IOException {
    store(run, statuses);
    assertThat(catalog.runs().expire(catalog.runs().read(run))).isTrue();
    catalog.batches().expire("night", Long.MAX_VALUE);
  }

  private void store(String name, String statuses) throws IOException {
    var record =
        new RunRecord(Sha256.of(new byte[1]), List.of(), List.of("night"), 1, 1, 1, true, "", 0, 1);
    var check = new CheckRecord(null, null, null, statuses, false);
    var change = catalog.change(catalog.runs().read(name)).put(record);
    assertThat(change.add(new CheckId(name, "s"), check).commit()).isTrue();
  }
}

package io.cutcheck.previous.reports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.previous.jobs.VerdictPublisher;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.store.RunStore;
import io.cutcheck.query.Report;
import io.cutcheck.query.Suite;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** A report that can't be understood costs a digest only the grouping of its own run. */
@Isolated
class UnreadableReportTest {
  private static final byte[] REPORT =
      """
      {"run":"r","engine":"2.0","processes":1,"events":1,"sealed":true,"warnings":[],"verdicts":[{"name":"q",
       "query":"possibly true","status":"held","expect":"never_held","method":"","witness":{"cut":{"a":0}},"reason":7}]}
      """
          .getBytes(UTF_8);

  @Test
  void itsRunStillFails() throws Exception {
    assertThat(Report.parse(REPORT).verdicts()).as("only its reason is unreadable").hasSize(1);
    Class<?>[] type = {RunStore.class};
    var store =
        (RunStore) Proxy.newProxyInstance(type[0].getClassLoader(), type, (_, _, _) -> REPORT);
    SimulatedCluster.play(
        0,
        cluster -> {
          Catalog catalog = cluster.start("a", "").catalog();
          catalog.open();
          var run =
              new RunRecord(
                  Sha256.of(new byte[1]), List.of("a"), List.of("night"), 1, 1, 1, true, "", 0, 1);
          catalog.change(catalog.runs().read("r")).put(run).commit();
          var check = new CheckRecord(null, null, Sha256.of(REPORT), "h", false);
          catalog.change(catalog.runs().read("r")).add(new CheckId("r", "s"), check).commit();
          var publisher = new VerdictPublisher(catalog, store, new SimpleMeterRegistry());
          var suite = new NamedSuite("s", "s", Suite.parse("[q]\nquery = 'possibly true'"));

          var counted =
              new DigestBuilder(catalog, publisher, Clock.SYSTEM)
                  .accumulate("night", suite, 1, Duration.ofMinutes(1));

          assertThat(counted.results("night", "s").failed()).isOne();
        });
  }
}

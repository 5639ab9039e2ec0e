package io.cutcheck.previous.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;

/** Records for tests, and the transactions by which nodes write them. */
final class Records {
  private Records() {}

  /** A run in the batch "night". All have the same logs. */
  static RunRecord run(long nonce) {
    return new RunRecord(
        Sha256.of(new byte[1]), List.of("n1"), List.of("night"), 1, 1, 1, true, "", 0, nonce);
  }

  static CheckRecord job(String owner) {
    return CheckRecord.pending(null, new JobClaim(owner, JobOrigin.UPLOAD, 0, null));
  }

  static CheckRecord report(String statuses) {
    return new CheckRecord(null, null, Sha256.of(statuses.getBytes(UTF_8)), statuses, false);
  }

  /** Records the run with a job for n1. */
  static void upload(Catalog catalog, CheckId check, long nonce) throws Unavailable {
    catalog.suites().put(check.name(), "text");
    RunEntry absent = catalog.runs().read(check.run());
    assertThat(catalog.change(absent).put(run(nonce)).add(check, job("n1")).commit()).isTrue();
  }

  static boolean update(Catalog catalog, CheckId check, CheckRecord record) throws Unavailable {
    return catalog
        .change(catalog.runs().read(check.run()))
        .update(catalog.checks().read(check).orElseThrow(), record)
        .commit();
  }
}

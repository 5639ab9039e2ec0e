package io.cutcheck.previous.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.previous.LoneStore;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.CheckId;
import io.cutcheck.previous.catalog.CheckRecord;
import io.cutcheck.previous.catalog.ExpiredRuns;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.Sha256;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a batch hears of an upload that is accepted. */
class BatchRefusalsTest {
  @Test
  void onlyAnUploadOfARunThatItHasGainedShowsThatItsNameIsStillInUse(@TempDir Path folder)
      throws IOException {
    try (LoneStore node = LoneStore.start(folder)) {
      Catalog catalog = node.catalog();
      var record =
          new RunRecord(Sha256.of(new byte[1]), List.of(), List.of("b"), 1, 1, 1, true, "", 0, 1);
      var held = new CheckRecord(null, null, null, "h", false);
      for (String run : List.of("old", "lasting")) {
        var change = catalog.change(catalog.runs().read(run)).put(record);
        assertThat(change.add(new CheckId(run, "s"), held).commit()).isTrue();
      }
      catalog.runs().expire(catalog.runs().read("old"));
      ExpiredRuns expired = catalog.batches().expired();
      assertThat(expired.mayHaveFailed("b", "s", List.of("n"::equals))).isTrue();

      UploadReceipt same = UploadReceipt.of(UploadReceipt.Kind.SAME);
      new BatchRefusals(catalog).accepted("lasting", "b", same, Map.of());
      assertThat(expired.mayHaveFailed("b", "s", List.of("n"::equals))).isTrue();

      // Also if the call that stored it was cut off, and is repeated.
      assertThat(catalog.change(catalog.runs().read("fresh")).put(record).commit()).isTrue();
      new BatchRefusals(catalog).accepted("fresh", "b", same, Map.of());
      assertThat(expired.mayHaveFailed("b", "s", List.of("n"::equals))).isFalse();
    }
  }
}

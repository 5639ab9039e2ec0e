package io.cutcheck.cluster;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.lifecycle.UploadOutcome;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.suite.SuiteChoice;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.Map;

/** Puts the rows of runs into a catalog, with no logs behind them. */
public final class StoredRuns {
  private StoredRuns() {}

  /** A run with so many events. Its job, if there is a suite, is for a node that has left. */
  public static UploadOutcome add(Catalog catalog, String run, int events, String suite)
      throws Unavailable {
    Blob tar = Sha256.of(new byte[events]);
    long position = catalog.barrier();
    var file = new StoredFile("runs/" + run + "/" + position, tar, List.of("gone"), position);
    var upload =
        new RunUpload(
            Call.at(position),
            run,
            position,
            0,
            file.whole(),
            new RunFacts(tar, 1, events, 1, true),
            tar.hash(),
            "",
            null,
            suite == null ? null : SuiteChoice.of(suite),
            Map.of(),
            Map.of(),
            List.of());
    return catalog.execute(new Upload(file, List.of(upload))).getFirst();
  }
}

package io.cutcheck.cluster.catalog.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.lifecycle.Upload;
import io.cutcheck.cluster.catalog.run.RunFacts;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.catalog.suite.StoreSuite;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A catalog in memory, to which runs and suites are added by calls that are never late. */
record StockedCatalog(MemoryCatalog catalog) {
  StockedCatalog() {
    this(new MemoryCatalog());
  }

  Call now() {
    return Call.at(catalog.position());
  }

  /** The batch may be null. */
  void upload(String run, String batch, Map<String, String> tags) throws Unavailable {
    Blob tar = Sha256.of(run.getBytes(UTF_8));
    var file = new StoredFile(run + catalog.position(), tar, List.of("a", "b"), catalog.position());
    long sameAs = catalog.read(new RunByName(run)).map(RunRow::id).orElse(0L);
    var facts = new RunFacts(tar, 1, 1, 1, true);
    var upload =
        new RunUpload(
            now(),
            run,
            catalog.position(),
            sameAs,
            file.whole(),
            facts,
            tar.hash(),
            "",
            batch,
            null,
            tags,
            Map.of(),
            List.of());
    catalog.execute(new Upload(file, List.of(upload)));
  }

  Optional<String> store(StoreSuite.Mode mode, String name, String text) throws Unavailable {
    return catalog
        .execute(new StoreSuite(now(), mode, name, text, 1, 100_000))
        .map(StoreSuite.Stored::version);
  }
}

package io.cutcheck.cluster.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.migration.OldRecords.Manifest;
import io.cutcheck.cluster.migration.OldRecords.Note;
import io.cutcheck.cluster.migration.OldRecords.Shared;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * What an old version kept in a bucket.
 *
 * <pre>
 * catalog                         the id of the catalog that all this belongs to
 * runs/RUN/HASH-TIME-RANDOM       these stay where they are
 * runs/RUN/manifest-TIME-RANDOM   notes/KIND/NAME/KEY   shared-records   issues/HASH
 * counts/ID/NUMBER                how far that catalog has come; the tree has the same count
 * </pre>
 */
record OldBucket(Bucket bucket) {
  private static final String OWNER = "catalog";
  private static final String SHARED = "shared-records";
  private static final int KEYS_AT_ONCE = 1000;

  /** It has no checksum, so old programs neither accept it nor write over it. */
  private static final String NOTICE =
      "Version 3.0 has upgraded this bucket. This object keeps older versions from using it.\n";

  /** Whether an old version has ever claimed it. */
  private boolean wasUsed() throws IOException {
    if (bucket
        .get(OWNER, in -> new String(in.readAllBytes(), UTF_8))
        .filter(NOTICE::equals)
        .isPresent()) {
      throw UpgradeRefused.upgradedBefore(bucket.location());
    }
    return bucket.get(OWNER, _ -> true).isPresent();
  }

  void requireUnused() throws IOException {
    if (wasUsed()) {
      throw UpgradeRefused.unsound("ZooKeeper has none, though " + bucket.location() + " has data");
    }
  }

  void requireKnownTo(OldCatalogCheck tree, OldCatalog catalog, String id) throws IOException {
    boolean used = wasUsed();
    if (!used && catalog.runNames().findAny().isPresent()) {
      throw wrongBucket();
    }
    if (used && !read(OWNER, String.class).equals(Optional.of(id))) {
      throw UpgradeRefused.unsound(bucket.location() + " is of another catalog");
    }
    requireCount("counts/" + id + "/", catalog.json("/bucket-count"));
    requireCount("interim-counts/" + id + "/", catalog.json("/bucket-interim-count"));
    forEach("runs/", "/manifest-", Manifest.class, (_, saved) -> tree.requireKnown(saved));
    forEach("notes/", "", Note.class, tree::requireKnown);
    forEach("issues/", "", Shared.class, (_, saved) -> tree.requireKnown(saved));
    read(SHARED, Shared.class).ifPresent(tree::requireKnown);
  }

  private void requireCount(String folder, JsonNode known) throws IOException {
    long stored =
        bucket.list(folder).stream()
            .map(object -> object.key().substring(folder.length()))
            .filter(number -> number.matches("[0-9]{12}"))
            .mapToLong(Long::parseLong)
            .max()
            .orElse(0);
    if (stored > known.path("begun").asLong()) {
      throw UpgradeRefused.unsound("it is older than " + bucket.location());
    }
    if (stored < known.path("needed").asLong()) {
      throw wrongBucket();
    }
  }

  private UpgradeRefused wrongBucket() {
    return new UpgradeRefused(
        "the %s that this node reaches lacks objects of this cluster, so it is another service's, or an old copy. Nothing was changed. Correct --store-endpoint"
            .formatted(bucket.location()));
  }

  void mark(Path copyOfTree) throws IOException {
    bucket.put("before-3.0/tree.gz", copyOfTree, Sha256.of(copyOfTree));
    for (String key : List.of(OWNER, SHARED)) {
      bucket.put(key, NOTICE.getBytes(UTF_8));
    }
  }

  private <T> void forEach(String folder, String part, Class<T> type, BiConsumer<String, T> visitor)
      throws IOException {
    var keys = new ArrayList<String>();
    Runnable visit =
        () -> {
          OldTree.forEachConcurrently(
              keys.stream(), key -> read(key, type).ifPresent(it -> visitor.accept(key, it)));
          keys.clear();
        };
    bucket.list(
        folder,
        object -> {
          if (object.key().indexOf(part, folder.length()) >= 0
              && keys.add(object.key())
              && keys.size() == KEYS_AT_ONCE) {
            visit.run();
          }
        });
    visit.run();
  }

  private <T> Optional<T> read(String key, Class<T> type) {
    try {
      return bucket
          .get(key, InputStream::readAllBytes)
          .flatMap(line -> OldJson.decode(line, type, key));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

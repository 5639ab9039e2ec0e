package io.cutcheck.cluster.store.cleanup;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.Pack;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Has a deletion reach the {@link Orphan}s of one disk, or of the bucket. */
public final class OrphanSweep {
  private static final int MOST_REMEMBERED = 1000;

  private final Catalog catalog;
  private final String holder;
  private final PackSearch.Source source;

  /** So that a pack is not read in every sweep. */
  private final Map<FileName, List<Orphan.Part>> indexes = new HashMap<>();

  public OrphanSweep(Catalog catalog, String holder, PackSearch.Source source) {
    this.catalog = catalog;
    this.holder = holder;
    this.source = source;
  }

  public void through(List<FileName> strays) throws IOException {
    if (strays.isEmpty()) {
      return;
    }
    for (FileName file : catalog.readRecent(new Orphan.Among(strays))) {
      var orphan = new Orphan(file, partsOf(file));
      if (catalog.readRecent(new Orphan.IsDue(orphan))) {
        catalog.execute(new Orphan.Discard(orphan, holder));
        indexes.remove(file);
      }
    }
  }

  /** None, if the pack can't be read now or does not name all its runs. */
  private List<Orphan.Part> partsOf(FileName file) {
    if (!Pack.isFolder(file.run())) {
      return List.of(new Orphan.Part(file.run(), null));
    }
    if (indexes.size() >= MOST_REMEMBERED) {
      indexes.clear();
    }
    List<Orphan.Part> parts =
        indexes.computeIfAbsent(
            file, _ -> source.soundCopy(file).map(bytes -> indexOf(file, bytes)).orElse(null));
    return parts == null ? List.of() : parts;
  }

  private static List<Orphan.Part> indexOf(FileName file, byte[] pack) {
    List<Pack.Part> parts = Pack.partsOf(pack);
    if (parts.isEmpty()) {
      return List.of(new Orphan.Part(file.run(), null)); // A run may be named like a pack.
    }
    return parts.stream().anyMatch(part -> part.run() == null)
        ? List.of()
        : parts.stream().map(part -> new Orphan.Part(part.run(), Sha256.of(part.bytes()))).toList();
  }
}

package io.cutcheck.cluster.store.cleanup;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.lookup.ClusterOverview;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.Pack;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a deletion reach the {@link Orphan}s of one disk, or of the bucket. */
public final class OrphanSweep {
  private static final Logger LOG = LoggerFactory.getLogger(OrphanSweep.class);
  private static final int MOST_REMEMBERED = 1000;

  /** Puts a new stray durably beside another. */
  public interface Sink {
    void put(FileName beside, FileName file, byte[] content) throws IOException;
  }

  private final Catalog catalog;
  private final Sink sink;
  private final String holder;
  private final PackSearch.Source source;

  /** So that a pack is not read in every sweep. */
  private final Map<FileName, List<Orphan.Part>> indexes = new HashMap<>();

  public OrphanSweep(Catalog catalog, String holder, PackSearch.Source source, Sink sink) {
    this.sink = sink;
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
        discard(orphan);
      } else if (orphan.parts().size() > 1
          && catalog.readRecent(new ClusterOverview()).formatLevel() >= Orphan.Deleted.LEVEL) {
        cutOut(orphan, catalog.readRecent(new Orphan.Deleted(orphan)));
      }
    }
  }

  private void discard(Orphan orphan) throws IOException {
    catalog.execute(new Orphan.Discard(orphan, holder));
    indexes.remove(orphan.file());
  }

  /** The successor keeps the stamp, by which later deletions reach it too. */
  private void cutOut(Orphan orphan, List<String> deleted) throws IOException {
    FileName old = orphan.file();
    if (deleted.isEmpty() || !(source.soundCopy(old).orElse(null) instanceof byte[] content)) {
      return;
    }
    var rest = new Pack();
    var names = new ArrayList<String>();
    for (Pack.Part part : Pack.partsOf(content)) {
      if (!deleted.contains(part.run())) {
        rest.add(part.bytes(), Sha256.of(part.bytes()));
        names.add(part.run());
      }
    }
    var out = new ByteArrayOutputStream();
    rest.writeWithNames(names, out);
    byte[] bytes = out.toByteArray();
    try {
      sink.put(old, old.withContent(Sha256.of(bytes)), bytes);
    } catch (IOException e) {
      LOG.warn("can't write {} again without its deleted runs: {}", old, e.toString());
      return;
    }
    discard(
        new Orphan(old, orphan.parts().stream().filter(it -> deleted.contains(it.run())).toList()));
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

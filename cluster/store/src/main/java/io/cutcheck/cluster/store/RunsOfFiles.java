package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileUse;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.common.Unavailable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the runs of some files for a status, which must not wait for the catalog. A pack stands for
 * itself until its runs have been looked up.
 */
public final class RunsOfFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RunsOfFiles.class);
  private static final int MOST_PACKS = 2000;
  private static final int PACKS_A_READ = 50;

  /** The runs that use each of these files. */
  public record ReadUsers(List<String> files) implements Query<List<List<String>>> {
    @Override
    public List<List<String>> read(Rows rows) {
      return files.stream().map(file -> in(rows, file).toList()).toList();
    }
  }

  private final Catalog catalog;
  private final Map<String, List<String>> byPack = new ConcurrentHashMap<>();

  public RunsOfFiles(Catalog catalog) {
    this.catalog = catalog;
  }

  public static Stream<String> in(Rows rows, String file) {
    return isPack(file)
        ? FileTable.USES.values(rows, file).map(FileUse::run).distinct()
        : Stream.of(StoredFile.folderOf(file));
  }

  /** Looks the packs among them up, and forgets all others. */
  public void lookUp(Collection<FileName> files) {
    List<String> packs =
        files.stream()
            .filter(file -> file.run().startsWith(StoredFile.PACK))
            .limit(MOST_PACKS)
            .map(FileName::toString)
            .toList();
    byPack.keySet().retainAll(Set.copyOf(packs));
    try {
      for (List<String> some :
          packs.stream()
              .filter(pack -> !byPack.containsKey(pack))
              .gather(Gatherers.windowFixed(PACKS_A_READ))
              .toList()) {
        List<List<String>> runs = catalog.readRecent(new ReadUsers(some));
        for (int at = 0; at < some.size(); at++) {
          if (!runs.get(at).isEmpty()) {
            byPack.put(some.get(at), runs.get(at));
          }
        }
      }
    } catch (Unavailable e) {
      LOG.debug("can't look up the runs of packs now", e);
    }
  }

  public List<String> of(Collection<FileName> files) {
    return files.stream()
        .flatMap(file -> byPack.getOrDefault(file.toString(), List.of(file.run())).stream())
        .distinct()
        .toList();
  }

  private static boolean isPack(String file) {
    return StoredFile.folderOf(file).startsWith(StoredFile.PACK);
  }
}

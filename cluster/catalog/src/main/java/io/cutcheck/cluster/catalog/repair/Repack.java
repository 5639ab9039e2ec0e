package io.cutcheck.cluster.catalog.repair;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.CheckRow;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.catalog.file.FileUse;
import io.cutcheck.cluster.catalog.file.StoredFile;
import io.cutcheck.cluster.catalog.queue.CheckTable;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.catalog.run.RunTable;
import io.cutcheck.cluster.common.Blob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Moves logs and reports out of a shared file, to slices of a new one that have the same hashes.
 * The old file goes with its last use.
 *
 * @param from the old file's name
 */
public record Repack(String from, StoredFile file, List<FileSlice> slices)
    implements Command<Void> {
  /** The slices of a file that are in use, in their order. */
  public record UsedSlices(String file) implements Query<List<FileSlice>> {
    @Override
    public List<FileSlice> read(Rows rows) {
      return FileTable.USES
          .values(rows, file)
          .map(use -> sliceOf(rows, use))
          .sorted(Comparator.comparingLong(FileSlice::offset))
          .toList();
    }
  }

  /** The runs whose logs are in a file, by the hash of those. */
  public record RunsByHash(String file) implements Query<Map<String, List<String>>> {
    @Override
    public Map<String, List<String>> read(Rows rows) {
      return FileTable.USES
          .values(rows, file)
          .filter(use -> use.kind() == FileUse.Kind.LOGS)
          .collect(
              Collectors.groupingBy(
                  use -> sliceOf(rows, use).blob().hash(),
                  Collectors.mapping(FileUse::run, Collectors.toList())));
    }
  }

  @Override
  public Void apply(Transaction tx) {
    return FileTable.offering(
        tx,
        file,
        () -> {
          var unused = new ArrayList<>(slices);
          for (FileUse use : FileTable.USES.values(tx, from).toList()) {
            Blob content = sliceOf(tx, use).blob();
            if (slices.stream().filter(it -> it.blob().equals(content)).findFirst().orElse(null)
                instanceof FileSlice same) {
              move(tx, use, same);
              unused.remove(same);
            }
          }
          if (!unused.isEmpty()) {
            FileTable.noteSparse(tx, file.name());
          }
          return null;
        });
  }

  private static FileSlice sliceOf(Rows rows, FileUse use) {
    return switch (use.kind()) {
      case LOGS -> RunTable.find(rows, use.run(), use.runId()).orElseThrow().logs();
      case REPORT -> CheckTable.CHECKS.get(rows, use.runId(), use.name()).orElseThrow().report();
      case CHECKPOINT -> throw new IllegalArgumentException("a checkpoint shares no file");
    };
  }

  private static void move(Transaction tx, FileUse use, FileSlice slice) {
    RunRow run = RunTable.find(tx, use.run(), use.runId()).orElseThrow();
    if (use.kind() == FileUse.Kind.LOGS) {
      RunTable.put(tx, run, run.withLogs(slice, run.facts()));
    } else {
      CheckRow check = CheckTable.CHECKS.get(tx, run.id(), use.name()).orElseThrow();
      CheckTable.put(tx, run, check.with(slice, check.findings()));
    }
  }
}

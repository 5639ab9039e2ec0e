package io.cutcheck.cluster.client;

import io.cutcheck.cluster.common.Receipt;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps receipts between processes, as the names of empty files in a folder for each cluster. No
 * file is ever changed, so processes need no lock, and none can overwrite another's evidence.
 */
public final class ReceiptFolder implements ReceiptStore {
  private final Path folder;
  private final Consumer<IOException> onFailure;
  private final AtomicBoolean hasFailed = new AtomicBoolean();
  private final ReceiptStore own = ReceiptStore.inMemory();

  /**
   * @param onFailure is told once if the folder fails. This process keeps its own receipts anyway
   */
  public ReceiptFolder(Path folder, Consumer<IOException> onFailure) {
    this.folder = folder;
    this.onFailure = onFailure;
  }

  @Override
  public Set<Receipt> of(String clusterId) {
    var all = new HashSet<>(own.of(clusterId));
    for (Path file : list(folder.resolve(clusterId))) {
      Receipt.parse(file.getFileName().toString()).ifPresent(all::add);
    }
    return all;
  }

  @Override
  public Optional<String> likeliestCluster() {
    return list(folder).stream()
        .max(Comparator.comparingLong(cluster -> cluster.toFile().lastModified()))
        .map(cluster -> cluster.getFileName().toString());
  }

  @Override
  public void add(Receipt receipt, Set<Receipt> superseded) {
    own.add(receipt, superseded);
    try {
      Path cluster = Files.createDirectories(folder.resolve(receipt.clusterId()));
      Files.write(cluster.resolve(receipt.toString()), new byte[0]);
      for (Receipt old : superseded) {
        Files.deleteIfExists(cluster.resolve(old.toString()));
      }
    } catch (IOException e) {
      fail(e);
    }
  }

  private List<Path> list(Path parent) {
    if (!Files.isDirectory(parent)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(parent)) {
      return entries.toList();
    } catch (IOException e) {
      fail(e);
    } catch (UncheckedIOException e) {
      fail(e.getCause());
    }
    return List.of();
  }

  private void fail(IOException why) {
    if (!hasFailed.getAndSet(true)) {
      onFailure.accept(why);
    }
  }
}

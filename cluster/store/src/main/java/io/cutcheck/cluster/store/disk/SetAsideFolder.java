package io.cutcheck.cluster.store.disk;

import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.store.FileName;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Copies that the catalog neither names nor has deleted, as {@code set-aside/RUN/FILE.since-CLOCK},
 * with the cluster's clock at which they came here. Callers that change a run's folder hold its
 * lock in {@link FileStamps}.
 */
public final class SetAsideFolder {
  private static final String SINCE = ".since-";

  /** Earlier versions did not date them. */
  private static final Pattern DATED = Pattern.compile("(.*?)(?:\\.since-([0-9]{1,18}))?");

  /** One copy here. */
  public record Aside(FileName file, long since, Path path) {}

  private final Path root;

  public SetAsideFolder(Path store) throws IOException {
    root = Files.createDirectories(store.resolve("set-aside"));
  }

  /** Where the copy is to be moved. */
  public Path place(FileName file, long clock) throws IOException {
    return Files.createDirectories(root.resolve(file.run())).resolve(file.leaf() + SINCE + clock);
  }

  public List<String> runs() throws IOException {
    return DurableFiles.list(root).stream()
        .filter(Files::isDirectory)
        .map(folder -> folder.getFileName().toString())
        .toList();
  }

  /** How many runs have a copy here. */
  public int count() throws IOException {
    int count = 0;
    for (String run : runs()) {
      count += of(run).isEmpty() ? 0 : 1;
    }
    return count;
  }

  public List<Aside> of(String run) throws IOException {
    var found = new ArrayList<Aside>();
    for (Path path : DurableFiles.list(root.resolve(run))) {
      Matcher name = DATED.matcher(path.getFileName().toString());
      if (name.matches()) {
        long since = name.group(2) == null ? 0 : Long.parseLong(name.group(2));
        FileName.of(run, name.group(1)).ifPresent(file -> found.add(new Aside(file, since, path)));
      }
    }
    return found;
  }

  public List<Aside> of(FileName file) throws IOException {
    return of(file.run()).stream().filter(aside -> aside.file().equals(file)).toList();
  }

  /** Empty if no copy is here. */
  public <T> Optional<T> read(FileName file, Bucket.ObjectReader<T> reader) throws IOException {
    List<Aside> copies = of(file);
    if (copies.isEmpty()) {
      return Optional.empty();
    }
    try (InputStream in =
        Files.newInputStream(
            Collections.max(copies, Comparator.comparingLong(Aside::since)).path())) {
      return Optional.of(reader.read(in));
    }
  }

  /** A new copy, which is as old as the other. */
  public void putBeside(FileName other, FileName file, byte[] content) throws IOException {
    long since = of(other).stream().mapToLong(Aside::since).max().orElse(0);
    Path path = Files.write(place(file, since), content);
    DurableFiles.sync(path);
    DurableFiles.syncFolder(path.getParent());
  }

  void delete(Aside aside) throws IOException {
    Files.deleteIfExists(aside.path());
    try {
      Files.deleteIfExists(aside.path().getParent());
    } catch (DirectoryNotEmptyException e) {
      // The run has more.
    }
  }
}

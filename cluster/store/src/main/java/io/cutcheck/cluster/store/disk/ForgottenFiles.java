package io.cutcheck.cluster.store.disk;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileTable;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.cleanup.UnreferencedFiles;
import io.cutcheck.cluster.store.scratch.ReceivedUpload;
import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Finds the {@link UnreferencedFiles} that were written before a position, and reads them. It
 * changes nothing.
 */
public final class ForgottenFiles {
  /** Takes a sound copy, which is gone once this returns. */
  public interface Taker {
    /** The stamp is a position that the file's writer knew. */
    void take(String folder, long stamp, ReceivedUpload content)
        throws IOException, InterruptedException;
  }

  private final Path store;
  private final Optional<Bucket> bucket;
  private final Catalog catalog;
  private final String holder;
  private final ScratchFolder scratch;
  private final Clock clock;

  /** Those of the bucket or, without one, of this node's folder. */
  public ForgottenFiles(
      Path data,
      Optional<Bucket> bucket,
      Catalog catalog,
      String node,
      ScratchFolder scratch,
      Clock clock) {
    store = data.resolve("store");
    this.bucket = bucket;
    this.catalog = catalog;
    holder = bucket.isPresent() ? FileTable.BUCKET : node;
    this.scratch = scratch;
    this.clock = clock;
  }

  /** The node, or the bucket. */
  public String holder() {
    return holder;
  }

  /** Fails at the end if any file has, so that one does not keep the others. */
  public void readAll(long before, Taker taker) throws IOException, InterruptedException {
    read(before, (_, _) -> true, taker);
  }

  /** The same for only some of them. */
  public void read(long before, BiPredicate<String, String> hasFolderAndHash, Taker taker)
      throws IOException, InterruptedException {
    var pass = new Pass(before, file -> hasFolderAndHash.test(file.run(), file.hash()), taker);
    if (bucket.isPresent()) {
      bucket
          .get()
          .list(
              FileName.RUNS + "/",
              object -> pass.consider(FileName.tryParse(object.key()).stream().toList()));
    } else {
      new RunFolders(store, clock).forEachRun(pass::consider);
      var setAside = new SetAsideFolder(store); // Second, since files move there meanwhile.
      for (String run : setAside.runs()) {
        pass.consider(setAside.of(run).stream().map(SetAsideFolder.Aside::file).toList());
      }
    }
    pass.takePage();
    if (pass.failure != null) {
      throw pass.failure;
    }
  }

  /** Unchecked. Empty if the file is gone. */
  private Optional<ReceivedUpload> copy(FileName file) throws IOException {
    if (bucket.isPresent()) {
      return bucket.get().get(file.toString(), in -> scratch.upload(in, Long.MAX_VALUE));
    }
    try {
      return Optional.of(copy(store.resolve(file.toString())));
    } catch (NoSuchFileException moved) {
      return new SetAsideFolder(store).read(file, in -> scratch.upload(in, Long.MAX_VALUE));
    }
  }

  private ReceivedUpload copy(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return scratch.upload(in, Long.MAX_VALUE);
    }
  }

  /** The state of one call of {@link #readAll}. */
  private final class Pass {
    private final long before;
    private final Predicate<FileName> wanted;
    private final Taker taker;
    private final List<FileName> page = new ArrayList<>();
    private IOException failure;

    Pass(long before, Predicate<FileName> wanted, Taker taker) {
      this.wanted = wanted;
      this.before = before;
      this.taker = taker;
    }

    void consider(List<FileName> files) throws IOException {
      files.stream().filter(wanted).forEach(page::add);
      if (page.size() >= UnreferencedFiles.PAGE) {
        takePage();
      }
    }

    /** A stamp that this history has not reached is from a restore that was given up. */
    private void takePage() throws IOException {
      long now = catalog.barrier();
      page.removeIf(file -> file.stamp() >= before && file.stamp() <= now);
      for (FileName file :
          catalog.readRecent(new UnreferencedFiles.Read(holder, List.copyOf(page))).files()) {
        try (ReceivedUpload content = copy(file).orElse(null)) {
          if (content != null && content.blob().hash().equals(file.hash())) {
            taker.take(file.run(), Math.min(file.stamp(), before - 1), content);
          }
        } catch (IOException e) {
          failure = e;
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new Unavailable("the node is stopping", e);
        }
      }
      page.clear();
    }
  }
}

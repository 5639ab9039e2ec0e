package io.cutcheck.cluster.store;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the {@link Strays} that were written before a position, and reads them. It changes nothing.
 */
public final class ForgottenFiles {
  /** Takes a sound copy, which is gone once this returns. */
  public interface Taker {
    /** The stamp is a position that the file's writer knew. */
    void take(String folder, long stamp, ReceivedUpload content)
        throws IOException, InterruptedException;
  }

  /** Copies a file to the scratch folder. Empty if it is gone. */
  interface Source {
    Optional<ReceivedUpload> copy(FileName file) throws IOException;
  }

  private final Catalog catalog;
  private final String holder;
  private final long before;
  private final Source source;
  private final Taker taker;
  private final List<FileName> page = new ArrayList<>();
  private IOException failure;

  ForgottenFiles(Catalog catalog, String holder, long before, Source source, Taker taker) {
    this.catalog = catalog;
    this.holder = holder;
    this.before = before;
    this.source = source;
    this.taker = taker;
  }

  void consider(FileName file) throws IOException {
    if (file.stamp() < before) {
      page.add(file);
    }
    if (page.size() == Strays.PAGE) {
      takePage();
    }
  }

  /** Fails if any file has. That has not kept the others. */
  void finish() throws IOException {
    takePage();
    if (failure != null) {
      throw failure;
    }
  }

  private void takePage() throws IOException {
    for (FileName file : catalog.readRecent(new Strays.Read(holder, List.copyOf(page))).files()) {
      try (ReceivedUpload content = source.copy(file).orElse(null)) {
        if (content != null && content.blob().hash().equals(file.hash())) {
          taker.take(file.run(), file.stamp(), content);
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

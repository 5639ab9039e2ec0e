package io.cutcheck.cluster.store.cleanup;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.StoreViewReader;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only code that removes stored files, from one disk or from the bucket.
 *
 * <p>A copy goes only if, in one state of its own cluster's catalog, it is not named and its stamp
 * is below the fence. A later command that names the copy has a stamp at or above that fence, which
 * the copy got before the command was sent. So the state may be of any age. If the file has a row,
 * all its replicas must also confirm their copies now, since a node's name says nothing of its
 * disk.
 */
public record Remover(StoreViewReader views, String holder, Place place, SecondLook secondLook) {
  private static final Logger LOG = LoggerFactory.getLogger(Remover.class);

  /** Where the copies are. */
  public interface Place {
    /** The highest stamp with which the copy was stored or confirmed, or a higher one. */
    long stamp(FileName file);

    /** Unless its stamp is, at that very moment, at or above the fence. True if it is gone. */
    boolean remove(FileName file, long fence) throws IOException;
  }

  /** Asked before a copy goes whose file is still in use on other nodes. */
  public interface SecondLook {
    boolean isSpare(FileRow file) throws IOException, InterruptedException;
  }

  /** Whether the row, which may be null, counts on this holder's copy. */
  boolean isNamed(FileRow row) {
    return row != null && (row.replicas().isEmpty() || row.replicas().contains(holder));
  }

  /**
   * True if the copy is gone. The row, the store's id and the fence are of one state.
   *
   * @param row null if the file has none. The copy then needs a removal row, or must have been set
   *     aside for the retention time
   */
  public boolean remove(FileName file, FileRow row, String storeId, long fence)
      throws IOException, InterruptedException {
    views.requireStore(storeId);
    try {
      return !isNamed(row) && (row == null || secondLook.isSpare(row)) && place.remove(file, fence);
    } catch (IOException e) {
      // One that can't be removed must not keep the others.
      LOG.debug("can't remove {} now", file, e);
      return false;
    }
  }
}

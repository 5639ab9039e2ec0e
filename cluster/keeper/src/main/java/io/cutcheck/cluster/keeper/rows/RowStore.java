package io.cutcheck.cluster.keeper.rows;

import java.io.IOException;
import java.util.List;

/** Where a keeper has its rows. It needs a second database while it fetches them anew. */
public interface RowStore {
  /** The databases that earlier processes have left and that still open, the newest first. */
  List<RowDatabase> recover() throws IOException;

  RowDatabase create() throws IOException;
}

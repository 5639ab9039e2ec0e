package io.cutcheck.cluster.catalog.file;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/** Several moves, each of which counts or not by itself. It answers whether all have. */
public record MoveCopies(List<MoveCopy> moves) implements Command<Boolean> {
  @Override
  public Boolean apply(Transaction tx) {
    boolean all = true;
    for (MoveCopy move : moves) {
      all &= move.apply(tx);
    }
    return all;
  }
}

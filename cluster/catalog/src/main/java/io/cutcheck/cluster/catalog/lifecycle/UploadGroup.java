package io.cutcheck.cluster.catalog.lifecycle;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import java.util.List;

/** Several uploads in one command. The outcomes are in the order of all their runs. */
public record UploadGroup(List<Upload> uploads) implements Command<List<UploadOutcome>> {
  @Override
  public List<UploadOutcome> apply(Transaction tx) {
    return uploads.stream().flatMap(upload -> upload.apply(tx).stream()).toList();
  }
}

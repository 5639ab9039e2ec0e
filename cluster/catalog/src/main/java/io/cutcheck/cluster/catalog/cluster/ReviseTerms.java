package io.cutcheck.cluster.catalog.cluster;

import io.cutcheck.cluster.catalog.StartupCommand;
import io.cutcheck.cluster.catalog.Transaction;

/** Replaces the terms, if they are still of the version from which these were made. */
public record ReviseTerms(Terms revised) implements StartupCommand<Terms> {
  /** Answers the terms as they then are. */
  @Override
  public Terms apply(Transaction tx) {
    if (Terms.read(tx).version() == revised.version()) {
      revised.write(tx);
    }
    return Terms.read(tx);
  }
}

package io.cutcheck.cluster.catalog.job;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.check.Alarms;
import io.cutcheck.cluster.catalog.check.CheckId;

/** Records, for an operator to see, that a node has found two results of one check to differ. */
public record RaiseAlarm(CheckId check, String message) implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    Alarms.raise(tx, check, message);
    return null;
  }
}

package io.cutcheck.cluster.catalog.suite;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;

/** Frees a bare name. Its versions stay. */
public record DeleteSuite(Call call, String name) implements Command<Void> {
  @Override
  public Void apply(Transaction tx) {
    SuiteTable.BareName bare = SuiteTable.bareName(tx, name);
    boolean exists = bare.meaning().value() != null;
    SuiteTable.mean(tx, call, bare, null, bare.lastNumber() + (exists ? 1 : 0));
    if (exists) {
      AuditTrail.note(tx, call, "delete suite", name);
    }
    return null;
  }
}

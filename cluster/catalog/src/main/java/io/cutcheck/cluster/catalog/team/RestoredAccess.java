package io.cutcheck.cluster.catalog.team;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import java.util.ArrayList;
import java.util.List;

/** Rows that may lack calls may lack a revocation, so none of their tokens and hooks stays. */
public final class RestoredAccess {
  private RestoredAccess() {}

  /** Returns what it has removed, in words for an operator. */
  public static List<String> removeAll(Transaction tx, Call call) {
    var removed = new ArrayList<String>();
    for (TokenRow token : TokenRow.ROWS.all(tx)) {
      new TokenRow.Revoke(call, token.name()).apply(tx);
      removed.add("the token " + token.name());
    }
    for (HookRow hook : HookRow.ROWS.all(tx)) {
      new HookRow.Remove(call, hook.name()).apply(tx);
      removed.add("the hook " + hook.name());
    }
    return removed;
  }
}

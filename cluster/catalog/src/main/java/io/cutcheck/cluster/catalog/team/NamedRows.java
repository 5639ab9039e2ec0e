package io.cutcheck.cluster.catalog.team;

import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.call.Tombstones;
import java.util.List;

/**
 * A small table of things that an admin makes and removes, but never changes. Both are in the audit
 * trail, and obey the rule for late calls.
 */
final class NamedRows<V> {
  private final String kind;
  private final int most;
  private final Table<V> things;

  /** The block that last set each. */
  private final Counter setAt;

  NamedRows(String kind, Class<V> type, int most) {
    this.kind = kind;
    this.most = most;
    things = new Table<>(kind, type);
    setAt = new Counter(kind + "-set");
  }

  List<V> all(Rows rows) {
    return things.values(rows).toList();
  }

  Creation create(Transaction tx, Call call, String name, V thing) {
    V old = things.get(tx, name).orElse(null);
    if (old != null && !old.equals(thing)) {
      return Creation.TAKEN;
    } else if (old == null && things.scan(tx).count() >= most) {
      return Creation.FULL;
    }
    // Unlike a run, a token that comes back after its revocation does harm.
    var presence = new Setting<>(old, old == null ? Tombstones.at(tx, things.key(name)) : 0);
    setAt.set(tx, presence.set(tx, call, thing, describe(name)).at(), name);
    if (old != null) {
      return Creation.SAME;
    }
    things.put(tx, thing, name);
    AuditTrail.note(tx, call, "create " + kind, name);
    return Creation.CREATED;
  }

  void remove(Transaction tx, Call call, String name) {
    boolean exists = things.has(tx, name);
    call.replace(tx, setAt.get(tx, name), exists, describe(name));
    Tombstones.note(tx, things.key(name));
    if (exists) {
      things.delete(tx, name);
      setAt.set(tx, 0, name);
      AuditTrail.note(tx, call, "delete " + kind, name);
    }
  }

  private String describe(String name) {
    return "the " + kind + " " + name;
  }
}

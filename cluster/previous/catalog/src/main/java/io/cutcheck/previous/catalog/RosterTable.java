package io.cutcheck.previous.catalog;

import io.cutcheck.cluster.common.Unavailable;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The catalog's {@link Roster}. */
public final class RosterTable {
  private final Znodes znodes;

  RosterTable(Znodes znodes) {
    this.znodes = znodes;
  }

  public Roster read() throws Unavailable {
    return parse(znodes.read(CatalogPaths.ROSTER));
  }

  /** Also reports the next change; see {@link ZnodeTree#readAndWatch}. */
  public Roster readAndWatch(Consumer<String> listener) throws Unavailable {
    return parse(znodes.tree().readAndWatch(CatalogPaths.ROSTER, listener));
  }

  /** Writes nothing unless the change makes a difference. Returns the result. */
  public Roster update(UnaryOperator<Roster> change) throws Unavailable {
    return znodes.update(CatalogPaths.ROSTER, RosterTable::parse, change);
  }

  private static Roster parse(Optional<Znode> znode) {
    return znode.map(found -> found.as(Roster.class)).orElse(Roster.NONE);
  }
}

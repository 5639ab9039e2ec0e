package io.cutcheck.detect.join.scan;

import io.cutcheck.detect.join.algebra.BoundName;
import io.cutcheck.detect.join.algebra.Scalar;
import io.cutcheck.detect.join.algebra.StateTerm;
import java.util.List;
import java.util.Optional;

/** How a join finds the members of one name, given the names that are bound before it. */
sealed interface AccessPath {
  BoundName name();

  /** An equality between a value of the name's rows and a value of names bound earlier. */
  record Link(Scalar condition, Scalar own, Scalar probe) {}

  /**
   * An entry of the name's map whose key is known, and without which a member does not match.
   *
   * @param unless what a match without the key would need of the names bound earlier; mostly false
   */
  record NeededEntry(Scalar.OfEntry entry, Scalar unless) {}

  /** From a table, by its links or by a needed entry. */
  record Rows(RowTable table, List<Link> links, Optional<NeededEntry> neededEntry)
      implements AccessPath {
    @Override
    public BoundName name() {
      return table.name;
    }

    /** Whether every row that is found this way meets the condition. */
    boolean guarantees(Scalar condition) {
      return table.guarantees(condition)
          || links.stream().anyMatch(link -> link.condition().equals(condition));
    }
  }

  /** The one key that equals a known value. */
  record EqualKey(BoundName name, Scalar value, boolean isText) implements AccessPath {}

  /** The keys at which the process of a known state ever has a known value. */
  record KeysWithValue(BoundName name, StateTerm state, Scalar value) implements AccessPath {}

  /** The keys that the process of a known state ever has. */
  record KeysOfState(BoundName name, StateTerm state) implements AccessPath {}

  record EveryKey(BoundName name) implements AccessPath {}
}

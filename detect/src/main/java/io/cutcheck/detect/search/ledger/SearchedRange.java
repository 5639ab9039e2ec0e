package io.cutcheck.detect.search.ledger;

import java.util.HexFormat;
import java.util.Optional;

/**
 * A stretch of the depth-first order that a unit has searched, for those who audit a search. The
 * ranges of a search that has covered everything lead from the start of {@link #WHOLE} to its end.
 */
public final class SearchedRange {
  public static final SearchedRange WHOLE =
      new SearchedRange(SearchPosition.ZERO, SearchPosition.ONE);

  private final SearchPosition start;
  private final SearchPosition end;

  private SearchedRange(SearchPosition start, SearchPosition end) {
    this.start = start;
    this.end = end;
  }

  /** Empty if the unit found a witness, or got nowhere. */
  public static Optional<SearchedRange> of(SearchUnit unit, UnitResult result) {
    SearchPosition end =
        switch (result.end()) {
          case UnitResult.Covered _ -> unit.end();
          case UnitResult.Stopped stopped -> SearchPosition.start(stopped.path());
          case UnitResult.Found _ -> unit.start();
        };
    return end.compareTo(unit.start()) > 0
        ? Optional.of(new SearchedRange(unit.start(), end))
        : Optional.empty();
  }

  /** The first position, as text that is equal only for equal positions. */
  public String start() {
    return HexFormat.of().formatHex(start.bits().toByteArray());
  }

  /** The position after the last, in the same form. */
  public String end() {
    return HexFormat.of().formatHex(end.bits().toByteArray());
  }
}

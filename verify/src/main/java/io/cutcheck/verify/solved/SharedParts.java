package io.cutcheck.verify.solved;

import io.cutcheck.verify.term.GroundTerm;

/**
 * Says which parts a walk over a term should remember, in case it meets them again. Looking up a
 * small part near the top costs more than visiting it, and few of those are shared.
 */
final class SharedParts {
  private static final int FEW_PIECES = 8;
  private static final int FEW_OPERANDS = 4;
  private static final int SHALLOW = 4;

  /** This bounds what sharing can add to the work and the memory of a walk. */
  private int room = 1 << 21;

  boolean isWorthRemembering(GroundTerm term, int depth) {
    boolean isSmall;
    if (term instanceof GroundTerm.Local it) {
      isSmall = it.pieces() <= FEW_PIECES;
    } else if (term instanceof GroundTerm.Extreme it) {
      isSmall = depth <= SHALLOW && it.operands().size() <= FEW_OPERANDS;
    } else if (term instanceof GroundTerm.Sum it) {
      isSmall = depth <= SHALLOW && it.parts().size() <= FEW_OPERANDS;
    } else {
      isSmall = depth <= SHALLOW && term instanceof GroundTerm.Threshold;
    }
    room -= isSmall && room > 0 ? 1 : 0;
    return !isSmall || room == 0;
  }
}

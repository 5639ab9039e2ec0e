package io.cutcheck.detect.history;

/**
 * What one key does with its operations, taken one after another. States that no operation of the
 * key can tell apart may be one.
 */
interface Machine {
  /** In the place of a state: the operation can't take effect. */
  long REFUSED = -1;

  long start();

  /**
   * The state after an operation, or {@link #REFUSED}.
   *
   * @throws ValueOverflow if a model's value leaves 64 bits
   */
  long after(long state, int operation);

  /** Whether it changes no state. */
  boolean onlyLooks(int operation);

  /** Whether it takes every state to the same one. */
  default boolean overwrites(int operation) {
    return false;
  }

  /**
   * The state after it, if that is the same from wherever it can take effect; else {@link
   * #REFUSED}.
   */
  default long certainlyAfter(int operation) {
    return REFUSED;
  }

  /**
   * The only state that it can take effect in, or {@link #REFUSED}. A machine that names any knows
   * what is {@link #certainlyAfter} each change.
   */
  default long needs(int operation) {
    return REFUSED;
  }

  /** True only of two that do the same. */
  default boolean areAlike(int one, int other) {
    return false;
  }

  /** Equal for operations that do the same. */
  Object effectOf(int operation);

  /** Whether it has finitely many states, however often its operations take effect. */
  boolean isFinite();

  /** The steps that one {@link #after} costs, beyond a register's. */
  default int cost(long state) {
    return 0;
  }

  String describe(long state);
}

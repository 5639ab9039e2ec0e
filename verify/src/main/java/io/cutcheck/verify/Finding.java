package io.cutcheck.verify;

/**
 * The checker's result for one verdict.
 *
 * @param note what confirmed it, what was taken on trust, or what is wrong
 */
public record Finding(Level level, String note) {
  /** From the best to the worst. */
  public enum Level {
    IN_FULL("confirmed in full"),
    IN_PART("confirmed in part"),
    UNCONFIRMED("not confirmed"),
    /** The checker could not settle it, and deciding it again did not either. That is no pass. */
    UNSUPPORTED("neither confirmed nor decided again"),
    /** A witness could not be evaluated. It is all the evidence there is, so this is no pass. */
    UNDECIDED("witness not confirmed"),
    /** It has no answer, though one is to be had. That may hide a violation, so it is no pass. */
    UNANSWERED("answer missing"),
    /** The verdict is false, or its evidence is wrong or missing. */
    REFUSED("REFUSED");

    private final String words;

    Level(String words) {
      this.words = words;
    }

    public String words() {
      return words;
    }
  }

  static Finding inFull(String note) {
    return new Finding(Level.IN_FULL, note);
  }

  static Finding inPart(String note) {
    return new Finding(Level.IN_PART, note);
  }

  static Finding unconfirmed(String note) {
    return new Finding(Level.UNCONFIRMED, note);
  }

  static Finding unsupported(String note) {
    return new Finding(Level.UNSUPPORTED, note);
  }

  static Finding undecided(String note) {
    return new Finding(Level.UNDECIDED, note);
  }

  static Finding unanswered(String note) {
    return new Finding(Level.UNANSWERED, note);
  }

  static Finding refused(String note) {
    return new Finding(Level.REFUSED, note);
  }

  public boolean isRefused() {
    return level == Level.REFUSED;
  }

  /** Whether the checker neither confirmed it in full nor refused it. */
  public boolean isOpen() {
    return level != Level.IN_FULL && !isRefused();
  }

  @Override
  public String toString() {
    return level.words() + ": " + note;
  }
}

package io.cutcheck.testkit;

/** The kinds of random query: those that a particular rule decides, and the rest. */
public enum QueryClass {
  /** Possibly: about one process, or any one process. */
  LOCAL,
  /** Possibly: a conjunction of locals. */
  CONJUNCTIVE,
  /** Possibly: a conjunction of locals and channel conditions. */
  LINEAR,
  /** Possibly: a disjunction of conjunctions and sums. */
  DISJUNCTIVE,
  /** Possibly: two intervals at once, by key or not. */
  TWO_INTERVALS,
  /** Possibly: a relation between two processes. */
  PAIR,
  /** Possibly: a linear sum or count, ordered against or different from a constant. */
  SUM,
  /** Possibly: a sum or count equal to a constant. */
  SUM_EQUALS,
  /** Possibly: a regular part and anything. */
  SLICED,
  /** Definitely: a conjunction of locals. */
  DEFINITELY_CONJUNCTIVE,
  /** Definitely: a disjunction of locals. */
  DEFINITELY_DISJUNCTIVE,
  /** Definitely: something that stays true once it is true. */
  DEFINITELY_STABLE,
  /** Definitely: a sum, with or without local conditions. */
  DEFINITELY_SUM,
  /** Definitely: a value in a band, which it may have to pass through. */
  DEFINITELY_BAND,
  /** Definitely: a relation between some two processes. */
  DEFINITELY_PAIR,
  /** Possibly: many processes compared with one, or with those of their own group. */
  PIVOTED,
  /** Possibly: a product or remainder of wide sums. */
  SPANNED,
  /** Either modality: arithmetic across processes that only a search decides. */
  SEARCH
}

package io.cutcheck.maxsat;

/**
 * One step of a proof of an upper bound. The <em>members</em> are the weighted literals whose
 * falsehood costs: at first, those of the objective. New variables take the next free numbers.
 */
public sealed interface Inference {
  /** A clause that follows by unit propagation. */
  record Lemma(int[] clause) implements Inference {}

  /**
   * By unit propagation, these members can't all be true. Each gives up the weight, and the bound
   * falls by it. Cores are numbered from 0.
   */
  record Core(int[] members, long weight) implements Inference {}

  /**
   * By unit propagation, no two of these members are true. Each gives up the weight to a new
   * variable, which says that one of them is.
   */
  record Clique(int[] members, long weight) implements Inference {}

  /** "Fewer than so many of this core are false" becomes a member, by a totalizer. */
  record Relaxation(int core, int missing, long weight) implements Inference {}
}

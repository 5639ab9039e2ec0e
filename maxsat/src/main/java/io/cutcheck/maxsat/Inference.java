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
   * By the {@link Exclusions}, no two of the members at these places of the objective are true.
   * Each gives up the weight to a new variable, which says that one of them is.
   */
  record Clique(int[] places, long weight) implements Inference {}

  /**
   * By the {@link Exclusions}, the member at this place is false. The bound falls by its weight.
   */
  record Impossible(int place) implements Inference {}

  /** From here on, only solutions that weigh at least so much are considered. */
  record Demand(long weight) implements Inference {}

  /** "Fewer than so many of this core are false" becomes a member, by a totalizer. */
  record Relaxation(int core, int missing, long weight) implements Inference {}
}

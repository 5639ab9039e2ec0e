/**
 * Spreads one long search over idle nodes. The node that has the job is the search's owner: it
 * keeps the ledger, hands units straight to helpers, and stores checkpoints. A helper rebuilds the
 * search from the stored run and the question, and keeps nothing.
 *
 * <p>Units, outcomes and checkpoints are mere bytes here. Each is a pure function of the question,
 * so all that can go wrong in this package costs time and changes no verdict.
 */
package io.cutcheck.cluster.search;

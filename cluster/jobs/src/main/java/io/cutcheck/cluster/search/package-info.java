/**
 * Spreads one long search over idle nodes. The node that has the job coordinates the search: it
 * keeps the ledger, sends units straight to helpers, and stores checkpoints. A helper rebuilds the
 * search from the stored run and the question, and keeps nothing.
 *
 * <p>Units, outcomes and checkpoints are only bytes here. Each is a pure function of the question,
 * so whatever goes wrong in this package costs time and changes no verdict.
 */
package io.cutcheck.cluster.search;

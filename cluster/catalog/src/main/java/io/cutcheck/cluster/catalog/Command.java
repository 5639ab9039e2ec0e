package io.cutcheck.cluster.catalog;

/**
 * A change of the catalog: a function from rows to changed rows and an answer, with no I/O. It may
 * arrive late or twice, and then changes nothing more. All others wait while it runs, so its work
 * has a limit.
 */
public non-sealed interface Command<R> extends Request<R> {
  /**
   * @throws Refusal to change nothing
   */
  R apply(Transaction tx);
}

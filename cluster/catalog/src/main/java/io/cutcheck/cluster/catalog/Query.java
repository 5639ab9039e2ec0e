package io.cutcheck.cluster.catalog;

/** A read of one state of the catalog, which runs on a keeper. Its answer's size has a limit. */
public non-sealed interface Query<R> extends Request<R> {
  /**
   * @throws Refusal if there is no answer just now
   */
  R read(Rows rows);
}

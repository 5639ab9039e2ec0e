package io.cutcheck.cluster.catalog;

/**
 * What a node asks of the catalog: a record that travels as JSON, as does its answer.
 *
 * @param <R> the answer's type. {@code Void} if there is none
 */
public sealed interface Request<R> permits Command, Query {}

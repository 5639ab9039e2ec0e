package io.cutcheck.query;

/** A parsed query. Whether it fits a given run is a separate question. */
public record Query(String text, Modality modality, Expr predicate) {}

package io.cutcheck.query;

/** A stretch of a query's text, as character offsets from 0, the end excluded. */
public record Span(int start, int end) {}

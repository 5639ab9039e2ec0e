package io.cutcheck.cluster.catalog;

/** A check's record as it was read, with the version that a change must still find. */
public record CheckEntry(CheckId id, CheckRecord record, int version) {}

package io.cutcheck.previous.catalog;

/**
 * A check's record as it was read, with the version that a change must still find.
 *
 * @param bytes what it takes in the catalog, with the room for its verdicts
 */
public record CheckEntry(CheckId id, CheckRecord record, int version, int bytes) {}

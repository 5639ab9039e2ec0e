package io.cutcheck.cluster.catalog;

import java.util.List;
import java.util.SortedMap;

/**
 * A copy of the catalog's records that belong to no run.
 *
 * @param suites their texts, by name
 * @param rejected the refused uploads, by batch
 */
public record SharedRecords(
    SortedMap<String, String> suites, SortedMap<String, List<BatchTable.Rejected>> rejected) {}

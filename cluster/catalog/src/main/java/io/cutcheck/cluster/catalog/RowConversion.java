package io.cutcheck.cluster.catalog;

import java.util.function.BiConsumer;

/**
 * Brings rows that an older version has stored into the present form.
 *
 * @param table its name. The rows are given in their keys' order and each once, whatever crashes.
 *     One that the work writes further on in that table may be given too
 * @param work sees all earlier changes, and may change any rows
 */
public record RowConversion(String table, BiConsumer<Transaction, Row> work) {}

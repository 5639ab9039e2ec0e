package io.cutcheck.cluster.catalog;

import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Brings rows that an older version has stored into the present form.
 *
 * @param table its name. The rows are given in their keys' order and each once, whatever crashes.
 *     One that the work writes further on in that table may be given too
 * @param isNeeded spares the walk over a table whose rows need nothing
 * @param work sees all earlier changes, and may change any rows
 */
public record RowConversion(
    String table, Predicate<Rows> isNeeded, BiConsumer<Transaction, Row> work) {}

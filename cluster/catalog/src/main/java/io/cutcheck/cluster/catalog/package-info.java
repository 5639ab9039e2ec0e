/**
 * The catalog as a state machine: sorted {@link Rows}, {@link Command}s that change them and {@link
 * Query}s that read them. Nothing here does I/O, reads a clock or draws a random number. The
 * packages below have the tables, each with the only code that writes it, and the commands. Each
 * uses only earlier ones of: cluster, call, node, file, suite, run, check, batch, gate, team,
 * queue, repair, lifecycle, job, order and lookup.
 */
package io.cutcheck.cluster.catalog;

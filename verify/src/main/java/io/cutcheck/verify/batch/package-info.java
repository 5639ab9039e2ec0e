/**
 * Interval arithmetic on a batch of cases at a time. A {@link io.cutcheck.verify.batch.RowBatch}
 * holds the cases as columns, and each {@link io.cutcheck.verify.batch.Evaluator} is one short loop
 * over them (vectorised execution: Boncz, Zukowski and Nes 2005).
 */
package io.cutcheck.verify.batch;

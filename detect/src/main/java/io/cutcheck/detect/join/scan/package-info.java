/**
 * The operators of a join, each of which takes a batch of cases at a time: tables, probes with
 * their summaries, filters, narrowing by the order, halving, and the folding of inner aggregates.
 */
package io.cutcheck.detect.join.scan;

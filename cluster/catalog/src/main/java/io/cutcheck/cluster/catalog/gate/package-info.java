/**
 * The only rows that can excuse a failure: the nights that the gate has recorded, and what people
 * have said of issues. Neither expires, and no deletion touches them.
 */
package io.cutcheck.cluster.catalog.gate;

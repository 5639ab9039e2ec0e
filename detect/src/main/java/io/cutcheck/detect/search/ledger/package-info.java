/**
 * The units of a depth-first search over boxes, their fixed order, and the proof that they tile.
 */
package io.cutcheck.detect.search.ledger;

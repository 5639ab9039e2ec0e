/** Holds a batch against those records, and groups its failures into issues. */
package io.cutcheck.cluster.gate.decision;

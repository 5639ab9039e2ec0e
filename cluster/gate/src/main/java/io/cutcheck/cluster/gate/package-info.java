/**
 * What a batch's rows amount to: its summary and digest, its suite's issues, and what the gate says
 * of it. Nothing here reads a report.
 */
package io.cutcheck.cluster.gate;

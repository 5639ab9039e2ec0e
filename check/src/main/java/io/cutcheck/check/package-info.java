/** Checks a run against a suite: fits each query, decides it, and has the evidence confirmed. */
package io.cutcheck.check;

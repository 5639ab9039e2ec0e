/** Finds the send of each receipt. */
package io.cutcheck.trace.linking;

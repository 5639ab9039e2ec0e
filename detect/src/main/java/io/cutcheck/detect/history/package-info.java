/**
 * Searches for an order of one key's operations that its register, queue or model allows. It knows
 * nothing of runs: {@code detect.graph} lists the operations, and says which must precede which.
 */
package io.cutcheck.detect.history;

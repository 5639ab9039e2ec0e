/**
 * The evidence for {@code never_held} and {@code definitely held}; docs/proofs.md is the full
 * account. A proof states facts about the run, never about a rewritten query, and holds only what
 * is hard to find: the checker derives what must be proved, and recomputes whatever is as simple to
 * recompute as to check.
 *
 * <p>Events are numbered from 0, process by process in order of name, as in a trace.
 */
package io.cutcheck.query.proof;

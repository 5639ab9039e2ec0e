/**
 * The rules that confirm a claim about all cuts or all schedules of a run, by replaying its
 * derivation on the ground term. docs/proofs.md says why each is sound.
 */
package io.cutcheck.verify.rules;

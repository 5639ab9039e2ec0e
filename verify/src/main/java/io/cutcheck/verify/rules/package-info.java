/** The rules by which a claim about all cuts, or all schedules, is checked. See docs/proofs.md. */
package io.cutcheck.verify.rules;

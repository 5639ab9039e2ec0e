/**
 * Follow-up questions about a failed verdict: did it really happen, by what margin, and how near
 * did it come?
 */
package io.cutcheck.check.diagnosis;

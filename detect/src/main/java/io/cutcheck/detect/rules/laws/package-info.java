/** The rule for conservation laws, which works by induction over events. */
package io.cutcheck.detect.rules.laws;

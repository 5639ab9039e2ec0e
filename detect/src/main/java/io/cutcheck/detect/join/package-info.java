/**
 * Decides existential queries as a database would: by joins on their equalities, without writing
 * their quantifiers out. Start at {@link io.cutcheck.detect.join.JoinSolver}.
 */
package io.cutcheck.detect.join;

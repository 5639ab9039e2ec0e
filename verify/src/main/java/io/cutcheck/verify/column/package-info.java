/**
 * A run's variables and maps as step functions in flat arrays, which the join and grounding both
 * read. Start at {@link io.cutcheck.verify.column.RunColumns}.
 */
package io.cutcheck.verify.column;

package io.cutcheck.detect.join.algebra;

import java.util.List;

/**
 * A generator as a join: the values of some columns, for each match of any of the alternatives.
 *
 * @param names those of its clauses, as written
 * @param areText by column, whether its value is a string's code
 */
public record Selection(
    List<BoundName> names,
    List<ConjunctiveQuery> alternatives,
    List<Scalar> columns,
    List<Boolean> areText) {}

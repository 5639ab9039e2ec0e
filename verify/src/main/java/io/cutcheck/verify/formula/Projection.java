package io.cutcheck.verify.formula;

import java.util.List;

/**
 * What a generator yields: some values for each of a block's bindings.
 *
 * @param areText by value, whether it is a string's code
 */
public record Projection(Block members, List<JoinFormula> values, List<Boolean> areText) {}

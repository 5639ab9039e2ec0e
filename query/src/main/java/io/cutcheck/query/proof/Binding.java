package io.cutcheck.query.proof;

import io.cutcheck.query.Span;

/**
 * What one name of an {@code any} or {@code all} stands for in the tuple that makes a witness true.
 * It is only a hint: the checker tries this member first, and then all the others.
 *
 * @param domain the span of the domain that binds the name
 * @param member the process, the message, or the key's number in its map
 * @param state for a name from {@code history} or {@code events}, the number of its state
 */
public record Binding(Span domain, String name, int member, int state) {}

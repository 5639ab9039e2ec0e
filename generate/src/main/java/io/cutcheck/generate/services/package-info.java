/**
 * Lock services and stores, simulated message by message, for questions about cycles and
 * linearizability. Each truth follows from its protocol's own argument, or from what was planted.
 * Start at {@link io.cutcheck.generate.services.Services}.
 */
package io.cutcheck.generate.services;

/** What the simulated systems share: placing scenarios among background work, and uneven load. */
package io.cutcheck.generate.simulation;

/** A load generator: a client that uploads a night of generated runs, and scores their verdicts. */
package io.cutcheck.cluster.night;

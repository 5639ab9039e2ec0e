/** Runs: their upload, pins, deletion, expiry and loss. */
package io.cutcheck.cluster.catalog.run;

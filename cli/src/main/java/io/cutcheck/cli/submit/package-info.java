/** Sends runs to a cluster, and collects their verdicts. */
package io.cutcheck.cli.submit;

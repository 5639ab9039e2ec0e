/** Turns other tools' logs into runs: vector-clock logs and OpenTelemetry traces. */
package io.cutcheck.importer;

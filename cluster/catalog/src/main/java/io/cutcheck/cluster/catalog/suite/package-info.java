/** Suites: versions that never change, and what each bare name means. */
package io.cutcheck.cluster.catalog.suite;

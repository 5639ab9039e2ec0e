/**
 * The rows of named tokens and of webhooks. They are part of the first format level, so that the
 * commands which write them can come without raising it. No backup has them.
 */
package io.cutcheck.cluster.catalog.team;

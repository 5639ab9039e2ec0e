/** Named tokens, and webhooks with the events that they have yet to get. No backup has them. */
package io.cutcheck.cluster.catalog.team;

/** Webhooks: what their events say, and the loop that delivers them from the catalog's outbox. */
package io.cutcheck.cluster.hooks;

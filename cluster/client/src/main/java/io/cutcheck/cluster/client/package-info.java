/** A client of the HTTP API that spreads its calls over the nodes and retries through failures. */
package io.cutcheck.cluster.client;

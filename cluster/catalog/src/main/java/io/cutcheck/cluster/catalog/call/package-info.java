/** The one rule for late calls, and the audit trail of who made which. */
package io.cutcheck.cluster.catalog.call;

/**
 * The order of a run's events, and sets of consistent cuts under it. Nothing here knows about
 * queries.
 */
package io.cutcheck.verify.order;

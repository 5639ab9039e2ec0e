/** Whether a keeper leads or follows, and when a slow leader gives way. */
package io.cutcheck.cluster.keeper.election;

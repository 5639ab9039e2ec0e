/** What a leader does besides its callers' commands: members, time, orders and snapshots. */
package io.cutcheck.cluster.keeper.upkeep;

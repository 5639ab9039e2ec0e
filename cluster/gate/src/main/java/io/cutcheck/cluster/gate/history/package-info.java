/** What a line's recorded nights and a suite's mutes allow: the open bugs, and their rates. */
package io.cutcheck.cluster.gate.history;

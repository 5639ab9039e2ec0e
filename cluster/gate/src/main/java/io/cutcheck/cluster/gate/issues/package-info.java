/** Lists, traces, mutes and merges a suite's issues. The gate reads none of this. */
package io.cutcheck.cluster.gate.issues;

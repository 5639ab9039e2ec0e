/** The stand-in for a night's chaos suite: a client that uploads generated runs and scores them. */
package io.cutcheck.cluster.night;

/** The intervals in which local conditions hold: can two overlap, and must some? */
package io.cutcheck.detect.interval;

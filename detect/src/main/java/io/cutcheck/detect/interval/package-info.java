/** The intervals in which local conditions hold: does one, and must some overlap? */
package io.cutcheck.detect.interval;

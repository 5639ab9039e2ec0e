/** Must a conjunction of local conditions hold? By overlapping intervals. */
package io.cutcheck.detect.interval;

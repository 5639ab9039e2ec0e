/** The pipeline of a join: stages that bind names from indexes, filter, and split cases. */
package io.cutcheck.detect.join.scan;

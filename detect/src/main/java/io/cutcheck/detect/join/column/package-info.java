/** Values of states as step functions, with the least and greatest value over any range. */
package io.cutcheck.detect.join.column;

/** A query in the form that a join is planned on: few operators, and every name resolved. */
package io.cutcheck.detect.join.algebra;

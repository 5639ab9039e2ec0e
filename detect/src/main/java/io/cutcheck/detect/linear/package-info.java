/** Linear, post-linear and regular predicates: elimination, and the edges of a slice. */
package io.cutcheck.detect.linear;

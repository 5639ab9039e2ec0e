/** Turns logs into an immutable, columnar partial order, or into the reasons for rejecting them. */
package io.cutcheck.trace;

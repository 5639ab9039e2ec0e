/** Sums over variables and messages in flight, as maximum-weight closures. */
package io.cutcheck.detect.sum;

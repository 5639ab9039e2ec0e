/** The limits on the checker's time and memory, and the cache that keeps within them. */
package io.cutcheck.verify.limits;

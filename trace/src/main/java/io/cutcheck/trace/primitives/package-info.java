/** Compact arrays, indexes and byte buffers, which know nothing of runs. */
package io.cutcheck.trace.primitives;

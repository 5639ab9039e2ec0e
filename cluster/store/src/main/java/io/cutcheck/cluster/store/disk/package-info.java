/** One node's copies, as they lie in its folders. */
package io.cutcheck.cluster.store.disk;

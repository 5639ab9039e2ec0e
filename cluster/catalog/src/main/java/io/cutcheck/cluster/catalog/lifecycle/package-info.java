/** How runs and batches begin and end: uploads, declarations, pins, deletion and expiry. */
package io.cutcheck.cluster.catalog.lifecycle;

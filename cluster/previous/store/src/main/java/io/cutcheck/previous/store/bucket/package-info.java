/**
 * The store on an object store, where nodes keep nothing but a cache. {@link
 * io.cutcheck.previous.store.bucket.BucketStore} is the entry point, and {@code BucketLayout} says
 * where each object lies.
 */
package io.cutcheck.previous.store.bucket;

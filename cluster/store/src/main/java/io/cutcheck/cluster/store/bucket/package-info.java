/** The store on an object store, where files have no replicas among the nodes. */
package io.cutcheck.cluster.store.bucket;

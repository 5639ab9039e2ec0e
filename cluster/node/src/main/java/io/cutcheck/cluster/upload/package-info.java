/**
 * Takes an upload from its arrival to its acknowledgement: the node that it reaches stores it, and
 * records it with its job. That job validates it, on any machine, and a client may wait for that.
 */
package io.cutcheck.cluster.upload;

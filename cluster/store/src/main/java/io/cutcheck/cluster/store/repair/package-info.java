/**
 * Keeps each file at its number of sound copies while disks and nodes fail, return or are drained.
 */
package io.cutcheck.cluster.store.repair;

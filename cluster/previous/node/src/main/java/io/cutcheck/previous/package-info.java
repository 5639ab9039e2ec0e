/** Stores runs on three replicas and checks them, with no master. */
package io.cutcheck.previous;

/** Who belongs to a cluster: its certificate and tokens, and the TLS settings made from them. */
package io.cutcheck.cluster.security;

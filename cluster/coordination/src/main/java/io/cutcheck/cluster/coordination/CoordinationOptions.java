package io.cutcheck.cluster.coordination;

import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.zookeeper.EmbeddedServerOptions;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;

/**
 * Where a node is, and how it finds the rest.
 *
 * @param url where peers and clients reach its HTTP server
 * @param listen the interface that all its ports bind
 * @param machine see {@link io.cutcheck.cluster.common.Placed#machine}
 * @param ensemble ZooKeeper's connect string
 * @param externalEnsemble whether that ensemble is the operator's own, and not embedded in nodes
 * @param ensembleTls whether that ensemble asks for the cluster's certificate
 * @param server present if this node is one of the ZooKeeper servers
 * @param foundsItself whether it is the only one, and needs no {@code cluster init}
 * @param sessionTimeout how long it may be silent before the others take it for dead
 */
public record CoordinationOptions(
    String id,
    URI url,
    InetAddress listen,
    String zone,
    String machine,
    String ensemble,
    boolean externalEnsemble,
    boolean ensembleTls,
    Optional<EmbeddedServerOptions> server,
    boolean foundsItself,
    Optional<Credentials> credentials,
    Duration sessionTimeout) {}

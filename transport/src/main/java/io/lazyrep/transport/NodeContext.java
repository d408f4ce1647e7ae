package io.lazyrep.transport;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.NodeConfig;
import io.micrometer.core.instrument.MeterRegistry;

/**
 * What a role needs to start. The caller has created and locked the data directory, and has checked
 * its cluster id and format version.
 */
public record NodeContext(
    ClusterConfig cluster, NodeConfig node, Transport transport, MeterRegistry metrics) {}

package dev.vatline.node.admin;

import dev.vatline.kernel.bytes.Decoder;
import dev.vatline.kernel.bytes.Encoder;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one node says of itself.
 *
 * @param connections to other nodes
 * @param packetsSent to other nodes, since it started
 */
public record NodeReport(
        int node, long mapVersion, int clients, int connections, long packetsSent, List<ReplicaReport> replicas) {
    /** Adds the report of another of the same node's loops. */
    public NodeReport plus(NodeReport other) {
        return new NodeReport(
                node,
                mapVersion,
                clients + other.clients,
                connections + other.connections,
                packetsSent + other.packetsSent,
                Stream.concat(replicas.stream(), other.replicas.stream()).toList());
    }

    void write(Encoder out) {
        out.number(node).number(mapVersion).number(clients).number(connections).number(packetsSent);
        out.list(replicas, ReplicaReport::write);
    }

    static NodeReport read(Decoder in) {
        return new NodeReport(
                in.count(), in.number(), in.count(), in.count(), in.number(), in.list(ReplicaReport::read));
    }
}

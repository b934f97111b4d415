package dev.vatline.node.client;

import dev.vatline.node.replica.Replicas;
import dev.vatline.node.telemetry.Complaints;
import dev.vatline.platform.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The clients whose connections one loop has, and the replicas that they can attach to there. */
public final class LoopClients {
    final Loop loop;
    final Replicas replicas;
    final Complaints complaints;
    final Set<ClientPort> ports = new LinkedHashSet<>();

    public LoopClients(Loop loop, Replicas replicas, Complaints complaints) {
        this.loop = loop;
        this.replicas = replicas;
        this.complaints = complaints;
    }

    public int attached() {
        return (int) ports.stream().filter(ClientPort::isAttached).count();
    }

    /** By their names. */
    public List<String> tokensOfOlderClients() {
        return ports.stream()
                .flatMap(port -> port.tokenIfOlder().stream())
                .distinct()
                .toList();
    }

    public void metadataChanged() {
        List.copyOf(ports).forEach(ClientPort::metadataChanged);
    }

    /** Once a second. */
    public void tick() {
        List.copyOf(ports).forEach(ClientPort::tick);
    }

    public void stop() {
        List.copyOf(ports).forEach(ClientPort::stop);
    }
}

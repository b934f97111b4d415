package dev.vatline.cluster;

import dev.vatline.client.ClientOptions;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;

/** Asks a local cluster's nodes how they are. */
final class Health implements AutoCloseable {
    private final List<LocalNode> nodes;
    private final ClusterFiles files;

    Health(List<LocalNode> nodes, ClusterFiles files) {
        this.nodes = nodes;
        this.files = files;
    }

    ClientOptions operatorOptions() {
        return ClientOptions.of(nodes.stream().map(LocalNode::address).toList(), files.authority(), files.token());
    }

    void awaitListening(LocalNode node, Duration limit) {
        if (!Tools.await(limit, () -> isListening(node))) {
            throw new IllegalStateException(node.name() + " did not open its port in time: " + node.lastWords());
        }
    }

    void awaitServing(List<LocalNode> expected, Duration limit) {
        expected.forEach(node -> awaitListening(node, limit));
    }

    List<String> problems() {
        return nodes.stream()
                .filter(node -> !node.isRunning())
                .map(node -> node.name() + " is stopped")
                .toList();
    }

    @Override
    public void close() {}

    private static boolean isListening(LocalNode node) {
        requireRunning(node);
        try (var _ = new Socket(node.address().host(), node.address().port())) {
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    private static void requireRunning(LocalNode node) {
        if (!node.isRunning()) {
            throw new IllegalStateException(node.name() + " has stopped: " + node.lastWords());
        }
    }
}

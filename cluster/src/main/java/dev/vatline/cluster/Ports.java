package dev.vatline.cluster;

import dev.vatline.platform.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds free ports on loopback. They are below the range that systems use for outgoing connections, so a node's port is
 * not taken by one of those while the node is down.
 */
final class Ports {
    static final String HOST = "127.0.0.1";
    private static final int LOWEST = 12_000;
    private static final int COUNT = 20_000;

    /** Each holds the UDP port of the same number, so that a cluster that is set up at the same time picks others. */
    private static final Queue<DatagramSocket> CLAIMS = new ConcurrentLinkedQueue<>();

    private Ports() {}

    static List<Address> free(int wanted) {
        int start = ThreadLocalRandom.current().nextInt(COUNT);
        List<Address> found = IntStream.range(0, COUNT)
                .mapToObj(step -> new Address(HOST, LOWEST + (start + step) % COUNT))
                .filter(address -> isFree(address) && claim(address))
                .limit(wanted)
                .toList();
        if (found.size() < wanted) {
            throw new IllegalStateException("only %d ports from %d to %d are free, so only that many nodes fit"
                    .formatted(found.size(), LOWEST, LOWEST + COUNT - 1));
        }
        return found;
    }

    static boolean answers(Address address) {
        try (var _ = new Socket(address.host(), address.port())) {
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    static boolean isFree(Address address) {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(address.host(), address.port()));
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    private static boolean claim(Address address) {
        try {
            return CLAIMS.add(new DatagramSocket(new InetSocketAddress(address.host(), address.port())));
        } catch (IOException claimed) {
            return false;
        }
    }
}

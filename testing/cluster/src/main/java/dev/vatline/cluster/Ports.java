package dev.vatline.cluster;

import dev.vatline.platform.Address;
import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds free ports on loopback. They are below the ranges that systems use for outgoing connections, some of which begin
 * at 16,384, so a node's port is not taken by one of those while the node is down.
 */
public final class Ports {
    static final String HOST = "127.0.0.1";
    private static final int LOWEST = 10_000;
    private static final int COUNT = 16_384 - LOWEST;

    /** Each holds the UDP port of the same number, so that a cluster that is set up at the same time picks others. */
    private static final Queue<DatagramSocket> CLAIMS = new ConcurrentLinkedQueue<>();

    /**
     * A claim ends with its process, but a cluster may not. Each link here leads to a file in its cluster's folder. Ports are the
     * whole machine's, so this does not follow {@code TMPDIR}.
     */
    private static final Path RESERVATIONS = Path.of("/tmp", "vatline-ports-" + System.getProperty("user.name"));

    private Ports() {}

    public static List<Address> free(int wanted) {
        int start = ThreadLocalRandom.current().nextInt(COUNT);
        List<Address> found = IntStream.range(0, COUNT)
                .mapToObj(step -> new Address(HOST, LOWEST + (start + step) % COUNT))
                .filter(Ports::claim)
                .limit(wanted)
                .toList();
        if (found.size() < wanted) {
            throw new IllegalStateException("only %d ports from %d to %d are free, so only that many nodes fit"
                    .formatted(found.size(), LOWEST, LOWEST + COUNT - 1));
        }
        return found;
    }

    /** Keeps a port from other clusters for as long as the folder exists, also while nothing listens on it. */
    static void reserve(Address address, Path folder) throws IOException {
        Path link = reservation(address);
        Path mark = Files.createDirectories(folder).resolve(Integer.toString(address.port()));
        Files.writeString(mark, "");
        if (!isReserved(address)) {
            PrivateFiles.createFolder(RESERVATIONS);
            Files.deleteIfExists(link);
            Files.createSymbolicLink(link, mark);
        }
    }

    static boolean isReserved(Address address) {
        return Files.exists(reservation(address));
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

    /** The probe comes last: it listens for a moment, which would stop the port's owner from starting then. */
    private static boolean claim(Address address) {
        try {
            var claim = new DatagramSocket(new InetSocketAddress(address.host(), address.port()));
            if (!isReserved(address) && isFree(address)) {
                return CLAIMS.add(claim);
            }
            claim.close();
            return false;
        } catch (SocketException claimed) {
            return false;
        }
    }

    private static Path reservation(Address address) {
        return RESERVATIONS.resolve(Integer.toString(address.port()));
    }
}

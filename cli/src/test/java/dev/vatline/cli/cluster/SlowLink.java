package dev.vatline.cli.cluster;

import dev.vatline.platform.Address;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Dials through a relay that passes at most 200 kB a second each way. */
final class SlowLink implements Dialer, AutoCloseable {
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Dialer network;

    SlowLink(Dialer network) {
        this.network = network;
    }

    @Override
    public Connection dial(Address address, Loop loop, Connection.Listener listener) {
        try {
            var port = new ServerSocket(0, 1, InetAddress.getByName(address.host()));
            var _ = threads.submit(() -> relay(port, address));
            return network.dial(new Address(address.host(), port.getLocalPort()), loop, listener);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private Void relay(ServerSocket port, Address address) throws IOException, InterruptedException {
        try (port;
                Socket client = port.accept();
                var node = new Socket(address.host(), address.port())) {
            var _ = threads.submit(() -> pass(node, client));
            return pass(client, node);
        }
    }

    private static Void pass(Socket from, Socket to) throws IOException, InterruptedException {
        InputStream in = from.getInputStream();
        byte[] bytes = new byte[2000];
        for (int count = in.read(bytes); count > 0; count = in.read(bytes)) {
            to.getOutputStream().write(bytes, 0, count);
            Thread.sleep(10);
        }
        return null;
    }
}

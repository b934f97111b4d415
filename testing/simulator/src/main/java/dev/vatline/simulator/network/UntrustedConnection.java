package dev.vatline.simulator.network;

import dev.vatline.platform.Connection;
import dev.vatline.platform.Loop;

/** A connection whose dialler refuses the certificate at the other end, so that nothing is ever sent. */
final class UntrustedConnection implements Connection {
    private UntrustedConnection() {}

    static Connection to(Loop loop, Listener listener) {
        Connection connection = new UntrustedConnection();
        loop.execute(() -> listener.closed(connection, "its certificate is not trusted"));
        return connection;
    }

    @Override
    public void send(byte[] packet) {}

    @Override
    public long backlogBytes() {
        return 0;
    }

    @Override
    public void close() {}
}

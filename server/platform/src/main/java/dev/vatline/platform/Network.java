package dev.vatline.platform;

/** Opens connections and accepts them. */
public interface Network extends Dialer {
    /** An open port. */
    interface Port extends AutoCloseable {
        /** Stops accepting. Connections that were accepted stay open. */
        @Override
        void close();
    }

    /**
     * Returns once the port is open. It may be called from any thread, also from {@code loop}.
     *
     * @throws java.io.UncheckedIOException if the address cannot be used, with a message that says why
     */
    Port listen(Address address, Loop loop, Acceptor acceptor);
}

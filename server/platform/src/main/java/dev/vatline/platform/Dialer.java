package dev.vatline.platform;

/** Opens connections. */
public interface Dialer {
    /** Returns at once. A failure to connect reaches the listener as a close. */
    Connection dial(Address address, Loop loop, Connection.Listener listener);

    /** The same, with a claim to go before others at a busy port. */
    default Connection dial(Address address, Precedence precedence, Loop loop, Connection.Listener listener) {
        return dial(address, loop, listener);
    }
}

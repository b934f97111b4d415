package dev.vatline.client;

/** A framework can choose an older Netty for its whole application, which would show only as a missing class. */
final class NettyVersion {
    private NettyVersion() {}

    static void require(ClassLoader classes) {
        try {
            Class.forName("io.netty.channel.SingleThreadIoEventLoop", false, classes);
        } catch (ClassNotFoundException | LinkageError older) {
            throw new IllegalStateException(
                    "the client needs Netty 4.2 or later: with Spring Boot 3, set the property netty.version", older);
        }
    }
}

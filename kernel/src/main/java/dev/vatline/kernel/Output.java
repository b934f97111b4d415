package dev.vatline.kernel;

/** A packet that may leave once the batch that was sealed with it, and every earlier one, has committed. */
public sealed interface Output {
    /** May be lost, duplicated or reordered on its way. */
    record ForKernel(int peer, byte[] packet) implements Output {}

    /** Must arrive in order, unless the connection closes. */
    record ForClient(long connection, byte[] packet) implements Output {}
}

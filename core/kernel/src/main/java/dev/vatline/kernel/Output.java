package dev.vatline.kernel;

/** A packet that may leave once the batch that was sealed with it, and every earlier one, has committed. */
public sealed interface Output {
    /**
     * May be lost, duplicated or reordered on its way.
     *
     * @param awaited whether the peer will answer it. A bare acknowledgment is not answered.
     * @param roundTripMillis how soon the peer has ever answered
     * @param sureMillis the time of the seal if its node was sure of that, or else zero. An odd one is not confirmed yet.
     * @param isMidChain whether it {@linkplain dev.vatline.kernel.order.ChainHops passes a chain on}
     */
    record ForKernel(
            int peer, byte[] packet, boolean awaited, long roundTripMillis, long sureMillis, boolean isMidChain)
            implements Output {
        public ForKernel(int peer, byte[] packet, boolean awaited, long roundTripMillis, long sureMillis) {
            this(peer, packet, awaited, roundTripMillis, sureMillis, false);
        }

        public ForKernel midChain() {
            return new ForKernel(peer, packet, awaited, roundTripMillis, sureMillis, true);
        }

        public ForKernel sealedAt(long millis) {
            return new ForKernel(peer, packet, awaited, roundTripMillis, millis, isMidChain);
        }
    }

    /** Must arrive in order, unless the connection closes. */
    record ForClient(long connection, byte[] packet) implements Output {}

    /** For a client, and true whether or not the batch commits. It may leave at once. */
    record Preview(long connection, byte[] packet) implements Output {}
}

package dev.vatline.kernel.flow;

/**
 * Says how long a kernel may work before its loop reads the sockets again. Turns go before intake: a step lasts twice as
 * long as the kernel has just spent on taking packets in and sealing. So one that is behind does not take calls faster
 * than it runs them, and one that only has slow turns comes back to its sockets after each.
 */
public final class StepTimer {
    private static final int TURNS_TO_INTAKE = 2;
    private static final long LONGEST_NANOS = 20_000_000;

    /** What a packet has cost before the kernel sees it, in system calls and TLS. */
    private static final long PACKET_NANOS = 15_000;

    private long otherNanos;
    private long endNanos;

    public void tookPacket(long nanos) {
        otherNanos += nanos + PACKET_NANOS;
    }

    public void sealed(long nanos) {
        otherNanos += nanos;
    }

    public void start(long nowNanos) {
        endNanos = nowNanos + Math.clamp(TURNS_TO_INTAKE * otherNanos, Costs.QUANTUM_NANOS, LONGEST_NANOS);
        otherNanos = 0;
    }

    public boolean isOver(long nowNanos) {
        return nowNanos - endNanos > 0;
    }
}

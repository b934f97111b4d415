package dev.vatline.kernel.store;

/**
 * The checks that run in production. One that fails throws before the seal has returned, so the kernel stops, its batch never commits,
 * and it starts again from its last commit. Each is about the kernel's own bookkeeping: nothing that a peer or a client sends can break one, however
 * much history the sender has lost. {@link dev.vatline.kernel.host.SealCheck} has the costlier checks. See journal/design/invariants.md.
 */
public final class Invariant {
    private Invariant() {}

    /** The error to throw, given what is wrong. */
    public static IllegalStateException broken(String problem) {
        return new IllegalStateException("an invariant is broken: " + problem);
    }
}

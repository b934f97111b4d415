package dev.vatline.kernel;

import dev.vatline.base.Names;

/** A frame names an object or a promise that its home does not have. The kernel's books are wrong, so it must commit nothing more. */
public final class ImpossibleFrameException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public ImpossibleFrameException(int kernel, int sender, long name) {
        super(
                "kernel " + kernel + " has stopped, since a frame from kernel " + sender + " names " + Names.show(name)
                        + ", which does not exist. One of them has lost commits, or has met a bug. Keep their data folders, and see \"Lost history\" in the manual");
    }
}

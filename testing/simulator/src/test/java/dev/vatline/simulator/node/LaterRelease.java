package dev.vatline.simulator.node;

import dev.vatline.base.Encoder;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.drive.KernelDriver;

/** Leaves in a kernel's rows what a release with more migrations would. No later leader of this release serves it. */
public final class LaterRelease {
    private LaterRelease() {}

    public static void migrate(KernelDriver driver) {
        driver.rows()
                .put(
                        new byte[] {Space.HEADER.code(), 'M'},
                        new Encoder().number(1_000).bytes(new byte[0]).finish());
        driver.sealNow();
    }
}

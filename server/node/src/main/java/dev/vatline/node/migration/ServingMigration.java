package dev.vatline.node.migration;

import dev.vatline.base.Versions;
import dev.vatline.node.drive.KernelDriver;

/** Brings a kernel to its cluster's version while it serves. Each step goes in one of its batches, and the next waits for that to commit. */
public final class ServingMigration {
    private final GroupMigrator migrator;
    private final KernelDriver driver;
    private int begunVersion = Versions.OF_RELEASE.oldest();
    private int reachedVersion = begunVersion;
    private boolean isRaising;

    public ServingMigration(GroupMigrator migrator, KernelDriver driver) {
        this.migrator = migrator;
        this.driver = driver;
        // Otherwise each new leader of an idle kernel would commit a batch, and ask for the time, to no purpose.
        if (migrator.isFinished()) {
            driver.tell(kernel -> {
                begunVersion = Math.max(begunVersion, kernel.version());
                reachedVersion = Math.max(reachedVersion, kernel.version());
                isRaising = kernel.isRaising();
            });
        }
    }

    public void follow(int clusterVersion) {
        if (clusterVersion > begunVersion) {
            begunVersion = clusterVersion;
            driver.tell(kernel -> {
                kernel.raiseVersion(clusterVersion);
                isRaising = kernel.isRaising();
            });
            advance();
        }
    }

    /** The version whose migrations have all committed, including the one that takes all kernels. */
    public int reachedVersion() {
        if (isRaising) {
            driver.look(kernel -> isRaising = kernel.isRaising());
        }
        return isRaising ? Versions.V6 : reachedVersion;
    }

    private void advance() {
        driver.change(migrator::stepBeside, isDone -> {
            if (isDone) {
                reachedVersion = begunVersion;
            } else {
                advance();
            }
        });
    }
}

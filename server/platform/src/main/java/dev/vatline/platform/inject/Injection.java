package dev.vatline.platform.inject;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's view of a {@link ConditionsFile}. The file is looked at only when there is traffic, so an idle process
 * is never woken for it. All of a process's loops share it.
 */
public final class Injection {
    /** A change to the file is obeyed after this long at most. */
    static final long STALE_MILLIS = 20;

    private static final Logger LOG = LoggerFactory.getLogger(Injection.class);

    private final Path file;
    private final Party self;
    private List<?> stamp;
    private volatile ConditionsFile current;
    private volatile long lookedNanos = System.nanoTime();

    /** The name is this node's, or any word for a client. */
    public Injection(Path file, String name, String region) {
        this.file = file;
        this.self = new Party(name, region);
        this.stamp = stamp(file);
        this.current = ConditionsFile.read(file);
    }

    public Conditions conditions() {
        return current(System.nanoTime()).conditions();
    }

    Party self() {
        return self;
    }

    /** The same object until the file changes. */
    ConditionsFile current(long nowNanos) {
        if (nowNanos - lookedNanos > TimeUnit.MILLISECONDS.toNanos(STALE_MILLIS)) {
            look(nowNanos);
        }
        return current;
    }

    private synchronized void look(long nowNanos) {
        List<?> latest = stamp(file);
        if (!latest.equals(stamp) && !latest.isEmpty()) {
            stamp = latest;
            try {
                current = ConditionsFile.read(file);
            } catch (IllegalArgumentException | UncheckedIOException unreadable) {
                LOG.warn("Keeping the old conditions: {}", unreadable.getMessage());
            }
        }
        lookedNanos = nowNanos;
    }

    private static List<?> stamp(Path file) {
        try {
            var attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return Arrays.asList(attributes.fileKey(), attributes.lastModifiedTime(), attributes.size());
        } catch (IOException gone) {
            return List.of();
        }
    }
}

package dev.vatline.client;

import dev.vatline.api.Remote;
import dev.vatline.base.Names;
import dev.vatline.values.RemoteType;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/** One of the client's own objects. It lives for as long as anything in the cluster refers to it. */
final class ExportedObject {
    /** The object, and the one interface under which it can be called. */
    record Target(Remote object, RemoteType type) {}

    /** The name of its handles. */
    final long name;

    /** Null for an object that an earlier process published, until this one publishes its own under the label. */
    volatile @Nullable Target target;

    /** Its name in the kernel, or none. The loop owns it. */
    long kernelName;

    /**
     * The name by which every process knows it, or none until a request has labelled it. The loop owns it, so a request does
     * not see a {@code publish} that came after it.
     */
    long lastingName;

    private WeakReference<@Nullable Held> handle = new WeakReference<>(null);
    private volatile @Nullable Held published;

    ExportedObject(long name, @Nullable Target target) {
        this.name = name;
        this.target = target;
    }

    /** The handle that the program can still use, if there is one. */
    synchronized @Nullable Held handle() {
        Held held = handle.get();
        return held == null || held.released ? null : held;
    }

    synchronized Held handleOrNew(Holdings holdings) {
        Held held = handle();
        if (held == null) {
            held = holdings.make(name, this);
            handle = new WeakReference<>(held);
        }
        return held;
    }

    /** Keeps its handle for as long as the client runs. */
    void publish(Held held) {
        published = held;
    }

    /** Whether it has a lasting name now, and an earlier fingerprint, which a retry would have to match, counted it without one. */
    boolean wasCountedUnpublished(LastingIdentities<Long> counted) {
        Target present = target;
        return lastingName != Names.NONE && present != null && counted.has(present.object());
    }

    boolean isPublished() {
        return published != null;
    }
}

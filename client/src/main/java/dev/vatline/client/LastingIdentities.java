package dev.vatline.client;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An identity for each of the client's objects that lasts as long as the object does, and does not keep it alive. Its alias
 * lasts only while the cluster or a handle refers to it. Any thread can use this.
 */
final class LastingIdentities<T> {
    private static final class Key extends WeakReference<Object> {
        private final int hash;

        Key(Object object, ReferenceQueue<Object> queue) {
            super(object, queue);
            hash = System.identityHashCode(object);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            Object object = get();
            return this == other || (object != null && other instanceof Key key && key.refersTo(object));
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    private final ReferenceQueue<Object> collected = new ReferenceQueue<>();
    private final Map<Reference<?>, T> identities = new HashMap<>();

    synchronized boolean has(Object object) {
        return identities.containsKey(new Key(object, collected));
    }

    /** The identity that an object was first offered. */
    synchronized T of(Object object, T offered) {
        for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
            identities.remove(gone);
        }
        return identities.computeIfAbsent(new Key(object, collected), _ -> offered);
    }
}

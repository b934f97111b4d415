package dev.vatline.client;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A number for each of the client's objects that lasts as long as the object does, and does not keep it alive. Its alias
 * lasts only while the cluster or a handle refers to it. The loop owns this.
 */
final class LastingIdentities {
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
    private final Map<Reference<?>, Long> numbers = new HashMap<>();

    /** For an object, the alias that it had when this was first asked. */
    long of(Held own) {
        for (Reference<?> gone = collected.poll(); gone != null; gone = collected.poll()) {
            numbers.remove(gone);
        }
        ExportedObject.Target target = own.export == null ? null : own.export.target;
        return target == null
                ? own.name()
                : numbers.computeIfAbsent(new Key(target.object(), collected), _ -> own.name());
    }
}

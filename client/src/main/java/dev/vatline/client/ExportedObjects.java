package dev.vatline.client;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.wire.session.Event.Published;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the client's own objects: by identity, by alias, by the kernel's name and by label. Any thread can use it. */
final class ExportedObjects {

    private final Holdings holdings;
    private final IdentityHashMap<Object, ExportedObject> byIdentity = new IdentityHashMap<>();
    private final Map<Long, ExportedObject> byName = new HashMap<>();
    private final SortedMap<String, ExportedObject> byLabel = new TreeMap<>();

    ExportedObjects(Holdings holdings) {
        this.holdings = holdings;
    }

    synchronized @Nullable ExportedObject find(Object object) {
        return byIdentity.get(object);
    }

    synchronized @Nullable ExportedObject named(long name) {
        return byName.get(name);
    }

    /** The object's handle. An object keeps the interface under which it was first exported. */
    synchronized Held export(ExportedObject.Target target) {
        ExportedObject export = byIdentity.get(target.object());
        if (export == null) {
            export = new ExportedObject(holdings.alias(Names.Kind.OBJECT), target);
            byIdentity.put(target.object(), export);
            byName.put(export.name, export);
        }
        requireNoWider(export, target);
        return export.handleOrNew(holdings);
    }

    /**
     * Gives an object its label. If an earlier process used the label, the object takes that one's place.
     *
     * @return what the kernel must label, with the object's own label first
     */
    synchronized SequencedMap<String, ExportedObject> publish(String label, ExportedObject.Target target) {
        SequencedMap<String, ExportedObject> labelled = new LinkedHashMap<>();
        ExportedObject export = byLabel.get(label);
        if (export == null) {
            export = label(label, export(target));
        } else if (export.target == null) {
            labelled.putAll(takeOverOtherNames(label, target));
            export.target = target;
            byIdentity.put(target.object(), export);
        } else if (byIdentity.get(target.object()) != export) {
            throw new IllegalStateException("this client has already published another object as \"" + label + "\"");
        }
        requireNoWider(export, target);
        labelled.putFirst(label, export);
        return labelled;
    }

    /**
     * An object that was passed before it took an earlier one's place has a second name in the cluster. That must last too,
     * so it gets a label that is derived from the first, and which later processes take over along with that.
     */
    private Map<String, ExportedObject> takeOverOtherNames(String label, ExportedObject.Target target) {
        ExportedObject passed = byIdentity.get(target.object());
        Held handle = passed == null || passed.isPublished() ? null : export(target);
        Map<String, ExportedObject> others = new LinkedHashMap<>();
        byLabel.subMap(label, label + "\1").forEach((derived, other) -> {
            if (label.equals(Published.originOf(derived))) {
                other.target = target;
                others.put(derived, other);
            }
        });
        String next = Published.derive(label, 0);
        for (int number = 1; others.containsKey(next); number++) {
            next = Published.derive(label, number);
        }
        // The kernel would refuse too long a label, and the object's own with it.
        if (handle != null && next.length() <= Limits.KEY_BYTES) {
            others.put(next, label(next, handle));
        }
        return others;
    }

    private ExportedObject label(String label, Held held) {
        ExportedObject export = Objects.requireNonNull(held.export);
        export.publish(held);
        byLabel.put(label, export);
        return export;
    }

    /** Records an object that an earlier process published. */
    synchronized void inherit(String label, long kernelName) {
        ExportedObject export = byName.get(kernelName);
        if (export == null) {
            export = new ExportedObject(kernelName, null);
            Held held = export.handleOrNew(holdings);
            export.publish(held);
            holdings.bind(held, kernelName, 0, 0);
            name(export, kernelName);
        }
        byLabel.put(label, export);
        noteLabelled(label, export);
    }

    /** An object with a derived label stands for the one with the label itself. That is inherited first, since labels come in order. */
    synchronized void noteLabelled(String label, ExportedObject export) {
        String origin = Published.originOf(label);
        export.lastingName = (origin == null ? export : byLabel.getOrDefault(origin, export)).kernelName;
    }

    synchronized void name(ExportedObject export, long kernelName) {
        export.kernelName = kernelName;
        byName.put(kernelName, export);
    }

    /** The kernel does not have this object. If the program still has its handle, it is made again when next passed. */
    synchronized void forget(long kernelName) {
        ExportedObject export = byName.remove(kernelName);
        if (export == null) {
            return;
        }
        export.kernelName = Names.NONE;
        ExportedObject.Target target = export.target;
        if (export.handle() == null && target != null) {
            byIdentity.remove(target.object(), export);
            byName.remove(export.name);
            if (target.object() instanceof Relay.Guest guest) {
                guest.collected();
            }
        }
    }

    private static void requireNoWider(ExportedObject export, ExportedObject.Target asked) {
        ExportedObject.Target known = export.target;
        if (known != null && known.type().offersMoreThan(asked.type().type())) {
            throw new IllegalArgumentException("this object is already exported as "
                    + known.type().type().getSimpleName() + ": another interface needs another object");
        }
    }
}

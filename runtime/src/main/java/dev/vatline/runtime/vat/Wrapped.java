package dev.vatline.runtime.vat;

import dev.vatline.values.Repeats;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds what is inside the JDK's wrappers and changes nothing. They show that only to a stream that serializes them. */
final class Wrapped extends ObjectOutputStream {
    private final List<Object> found = new ArrayList<>();

    private Wrapped() throws IOException {
        super(OutputStream.nullOutputStream());
        enableReplaceObject(true);
    }

    /** Empty if any of them may show a collection other than those that are returned. */
    static Optional<List<Object>> inside(List<Object> wrappers) {
        try (Wrapped stream = new Wrapped()) {
            for (Object wrapper : wrappers) {
                stream.writeObject(wrapper);
            }
            return stream.found.stream().allMatch(Wrapped::ownsItsItems) ? Optional.of(stream.found) : Optional.empty();
        } catch (IOException | RuntimeException _) {
            // A library's collection can refuse to be serialized.
            return Optional.empty();
        }
    }

    /** A range of a {@code TreeSet} is one too. What {@code List.of} and the like make is serialized as a {@code CollSer}. */
    private static boolean ownsItsItems(Object collection) {
        return (Repeats.isMutable(collection) && !(collection instanceof TreeSet))
                || collection.getClass().getName().equals("java.util.CollSer");
    }

    @Override
    protected @Nullable Object replaceObject(Object object) {
        if (object.getClass().getName().startsWith("java.util.Collections$")) {
            return object;
        }
        found.add(object);
        return null;
    }
}

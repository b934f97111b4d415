package dev.vatline.runtime.vat;

import dev.vatline.api.Durable;
import dev.vatline.values.ValueException;
import dev.vatline.values.ValueReader;
import dev.vatline.values.Values;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The classes that a turn runs: one version of a deployed program, or the test kit's class path. */
public interface Code {
    /**
     * The {@link Durable} class that is saved under a name.
     *
     * @throws ValueException if there is none
     */
    Class<?> durableClass(String savedName);

    /** The same, for the name on which a reader stands. */
    default ObjectType typeAt(ValueReader in) {
        return ObjectType.of(durableClass(in.text()));
    }

    /**
     * The name under which an object's class is saved. A class path cannot be searched for {@link SavedAs}, so there it
     * is the class's own.
     */
    default String savedName(ObjectType type) {
        return type.type().getName();
    }

    /** Whether it was deployed as trusted, and so can have effects outside its vat. */
    default boolean isTrusted() {
        return false;
    }

    /** Whether its static fields could keep what a turn has seen, as those of trusted code and of libraries can. */
    default boolean hasCaches() {
        return false;
    }

    /** Starts a new budget. Loading an object has one, and its method another, so a large object can still run. */
    default void startBudget() {}

    /**
     * Reads a large value that was saved. That can take more time and make far more garbage than writing it did, so it has
     * a wider budget of its own.
     */
    default <T extends @Nullable Object> T readSaved(Supplier<T> read) {
        return read.get();
    }

    /** Follows the reading or writing of a value for the program, which may have allocated many times its size. */
    default void handled(int bytes) {}

    /** Throws if the turn has used more than it may, even if the program caught that error. */
    default void checkBudget() {}

    /** Follows the last of a turn's code, on the same thread. */
    default void endBudget() {}

    /** Tells the budget of an error that ended the program's method, in case it means that something ran out. */
    default void noteThrown(Throwable error) {}

    /** The classes of a loader, which are trusted. */
    static Code of(ClassLoader loader) {
        Map<String, Class<?>> found = new ConcurrentHashMap<>();
        return name -> {
            Class<?> type = found.get(name);
            if (type == null) {
                type = load(loader, name);
                found.put(name, type);
            }
            return type;
        };
    }

    private static Class<?> load(ClassLoader loader, String name) {
        try {
            Class<?> type = Class.forName(name, false, loader);
            if (Durable.class.isAssignableFrom(type)) {
                return type;
            }
            throw ValueException.unsupported(name + " does not extend Durable");
        } catch (ClassNotFoundException | LinkageError error) {
            throw ValueException.unsupported("the class path has no class " + Values.quote(name)
                    + ": if it is in a deployed program, name that program");
        }
    }
}

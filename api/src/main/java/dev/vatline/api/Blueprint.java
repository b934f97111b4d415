package dev.vatline.api;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a new vat starts as, and where: {@code Blueprint.of(Branch.class, "Lisbon", clearing).inRegion("eu")}.
 *
 * @param className a {@link Durable} class
 * @param arguments for its constructor. They can contain references and promises.
 * @param program a deployed program. If null: the creating vat's own. A client must name one, except in the test kit.
 */
public record Blueprint(
        String className, List<?> arguments, @Nullable String program, Placement placement) {
    /** Which kernel hosts a vat. */
    public sealed interface Placement {
        /** Any kernel, chosen by the hash of the vat's name. */
        record Anywhere() implements Placement {}

        /** Any kernel in a region. */
        record InRegion(String region) implements Placement {}

        /** The kernel of another named vat. */
        record Beside(String vat) implements Placement {}

        /** One kernel, by its number. */
        record OnKernel(int kernel) implements Placement {}
    }

    public static Blueprint of(Class<? extends Durable<?>> type, @Nullable Object... arguments) {
        return of(type.getName(), arguments);
    }

    /** For a creator that does not have the class. */
    public static Blueprint of(String className, @Nullable Object... arguments) {
        return new Blueprint(className, Arrays.asList(arguments), null, new Placement.Anywhere());
    }

    public Blueprint fromProgram(String name) {
        return new Blueprint(className, arguments, name, placement);
    }

    public Blueprint inRegion(String region) {
        return new Blueprint(className, arguments, program, new Placement.InRegion(region));
    }

    public Blueprint beside(String vat) {
        return new Blueprint(className, arguments, program, new Placement.Beside(vat));
    }

    public Blueprint onKernel(int kernel) {
        return new Blueprint(className, arguments, program, new Placement.OnKernel(kernel));
    }
}

package dev.vatline.values.directory;

import dev.vatline.values.Packed;
import java.util.Optional;

/**
 * A request for a vat. At most one of the three placements is present.
 *
 * @param program empty for the test kit's class path, or for the program that has adopted the nodes' one
 * @param interfaceName what its first object is exported under, if its class has several remote interfaces
 * @param construction the message to its constructor
 */
public record Order(
        String name,
        String program,
        String className,
        Optional<String> interfaceName,
        Packed construction,
        Optional<String> region,
        Optional<String> beside,
        Optional<Integer> kernel) {
    /** The method that {@code construction} names. */
    public static final String CONSTRUCTOR = "<init>";
}

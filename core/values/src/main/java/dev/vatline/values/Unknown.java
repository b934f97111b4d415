package dev.vatline.values;

import dev.vatline.wire.Value;
import java.util.Map;

/**
 * A field or a component that another version of the program wrote and this one does not declare, as it was written.
 *
 * @param shared the places in it that hold the same object as some other place, by their offsets
 */
public record Unknown(String name, Value value, Map<Integer, SharedValues.Group> shared) {}

package dev.vatline.values;

import dev.vatline.wire.Value;

/** A field or a component that another version of the program wrote and this one does not declare, as it was written. */
public record Unknown(String name, Value value) {}

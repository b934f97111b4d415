package dev.vatline.bench.chaos.load;

import dev.vatline.oracle.Ref;

/** How the history names references: a promise starts with {@code @}, and anything else is an object. */
final class Names {
    private Names() {}

    static Ref resultOf(String message) {
        return Ref.promise("@" + message);
    }

    static Ref parse(String name) {
        return name.startsWith("@") ? Ref.promise(name) : Ref.object(name);
    }
}

package dev.vatline.runtime;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which requests tell programs their caller: those of these holders that call one of these methods.
 *
 * @param holders names, or prefixes that end in {@code *}
 * @param methods the remote methods that can lead to a program that asks, or {@link #ALL_METHODS}. None is ever taken away.
 */
public record Callers(List<String> holders, Set<String> methods) {
    public static final Set<String> ALL_METHODS = Set.of("*");
    public static final Callers NONE = new Callers(List.of(), Set.of());

    /** Every node has them in its metadata, so more than this many characters count as all methods. */
    private static final int MOST_CHARS = 32 << 10;

    public Callers {
        holders = List.copyOf(holders);
        methods = bounded(methods);
    }

    public static Set<String> bounded(Set<String> methods) {
        return methods.containsAll(ALL_METHODS)
                        || methods.stream().mapToInt(String::length).sum() > MOST_CHARS
                ? ALL_METHODS
                : Set.copyOf(methods);
    }

    public Callers withMethods(Collection<String> more) {
        Set<String> all = new HashSet<>(methods);
        all.addAll(more);
        return new Callers(holders, all);
    }

    public boolean hasAllMethods() {
        return methods.equals(ALL_METHODS);
    }

    public boolean has(String method) {
        return methods.contains(method) || hasAllMethods();
    }

    public void write(Encoder out) {
        out.list(holders, (holder, to) -> to.text(holder))
                .list(methods.stream().sorted().toList(), (method, to) -> to.text(method));
    }

    public static Callers read(Decoder in) {
        return new Callers(in.list(Decoder::text), Set.copyOf(in.list(Decoder::text)));
    }
}

package dev.vatline.oracle;

/** An object, a promise or a resolver, under any name that every program in one history uses for it. */
public record Ref(Kind kind, String name) {
    /** What a reference refers to. */
    public enum Kind {
        OBJECT,
        PROMISE,
        RESOLVER
    }

    public static Ref object(String name) {
        return new Ref(Kind.OBJECT, name);
    }

    public static Ref promise(String name) {
        return new Ref(Kind.PROMISE, name);
    }

    public boolean isObject() {
        return kind == Kind.OBJECT;
    }

    public boolean isPromise() {
        return kind == Kind.PROMISE;
    }

    @Override
    public int hashCode() {
        return name.hashCode(); // an enum's hash differs from run to run, and the order of a map would with it
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Ref that && kind == that.kind && name.equals(that.name);
    }

    @Override
    public String toString() {
        return name;
    }
}

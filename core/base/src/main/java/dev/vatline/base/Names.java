package dev.vatline.base;

/**
 * Names of objects, promises, resolvers and the kernel's own records. A name is unique in its cluster for ever: fifteen
 * bits for the kernel that made it, forty-six for that kernel's serial number, and two for its kind. A name alone gives
 * no authority: a vat can use only the names in its c-list.
 */
public final class Names {
    /** No name. */
    public static final long NONE = 0;

    /** Kernels are numbered from zero up to this. */
    public static final int MAX_KERNELS = 1 << 15;

    /** Serial numbers below this one are well known. */
    public static final long FIRST_SERIAL = 16;

    /** How many serial numbers a kernel has. */
    public static final long SERIALS = 1L << 46;

    /** What a name names. */
    public enum Kind {
        /** A vat, a ticket, a continuation or a unique id: nothing that can be passed. */
        RECORD(0),
        OBJECT(1),
        PROMISE(2),
        RESOLVER(3);

        private final int bits;

        Kind(int bits) {
            this.bits = bits;
        }
    }

    private static final Kind[] KINDS = Kind.values();

    private Names() {}

    public static long of(int kernel, long serial, Kind kind) {
        if (serial < 0 || serial >= SERIALS) {
            throw new IllegalStateException("kernel " + kernel + " has no names left");
        }
        return (long) kernel << 48 | serial << 2 | kind.bits;
    }

    /** The kernel that made the name. For an object or a resolver, this is its home. */
    public static int maker(long name) {
        return (int) (name >>> 48);
    }

    public static long serial(long name) {
        return (name >>> 2) & (SERIALS - 1);
    }

    public static Kind kind(long name) {
        return KINDS[(int) (name & 3)];
    }

    public static boolean isPromise(long name) {
        return kind(name) == Kind.PROMISE;
    }

    /** The name of another kind with the same maker, and a serial number that is higher by {@code later}. */
    public static long beside(long name, int later, Kind kind) {
        return (name & ~3L) + 4L * later + kind.bits;
    }

    /** The one object of a kernel's system vat. It always exists, and every vat can call it. */
    public static long host(int kernel) {
        return of(kernel, 1, Kind.OBJECT);
    }

    public static boolean isHost(long name) {
        return name == host(maker(name));
    }

    /** The vat that {@link #host} lives in. */
    public static long systemVat(int kernel) {
        return of(kernel, 1, Kind.RECORD);
    }

    public static boolean isSystemVat(long name) {
        return name == systemVat(maker(name));
    }

    /** A name as people read it, such as {@code p3.1207}. */
    public static String show(long name) {
        return "#opr".charAt(kind(name).bits) + (maker(name) + "." + serial(name));
    }
}

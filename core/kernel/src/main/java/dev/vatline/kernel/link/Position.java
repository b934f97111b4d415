package dev.vatline.kernel.link;

/**
 * A frame's position: the kernel that sent it, and its sequence number on that link, from one. Which kernel received it
 * is always known from the context.
 */
public final class Position {
    /** No frame. It counts as passed. */
    public static final long NONE = 0;

    private Position() {}

    public static long of(int sender, long sequence) {
        return (long) sender << 48 | sequence;
    }

    /** No frame of a sender's comes after this. */
    public static long last(int sender) {
        return of(sender, sequence(-1));
    }

    /** A position that an abandoned kernel never reached, so that what follows it is stranded. */
    public static long lost(int sender) {
        return last(sender) - 1;
    }

    public static int sender(long position) {
        return (int) (position >>> 48);
    }

    public static long sequence(long position) {
        return position & 0xFFFF_FFFF_FFFFL;
    }
}

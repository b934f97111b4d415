package dev.vatline.kernel.flow;

/**
 * How a node treats peers that are slow, silent or many. Waits are counted in ticks of the waiting loop where they can
 * be, so that its own lateness is never taken for another's silence.
 */
public final class PeerPolicy {
    public static final long TICK_NANOS = 100_000_000;

    /** A silent leader is asked whether it still leads. This outlasts a lazy acknowledgment, a commit and a round trip. */
    public static final int ASK_LEADER_TICKS = 8;

    /** A node that is well answers a question within this. */
    public static final int ANSWER_TICKS = 2;

    /** A new leader tells whoever has asked, so asking again only covers for a dropped message. */
    public static final int ASK_AGAIN_TICKS = 40;

    /** A node whose direct path is in doubt is sent echoes this often, and less often the longer it answers none. */
    public static final int ECHO_TICKS = 5;

    public static final int ECHO_DOUBLINGS = 3;

    /** A doubt is forgotten when nothing has been sent that way for this long. */
    public static final int UNUSED_DIVERSION_TICKS = 100;

    public static final long FIRST_REDIAL_MILLIS = 25;
    public static final long LAST_REDIAL_MILLIS = 1_000;

    /** A silent connection is replaced after this if TCP has no answer either. */
    public static final long UNREACHABLE_MILLIS = 5_000;

    /** TCP gets this long to resume a region's connections after a cut. It tries each second where Linux allows that. */
    public static final long RESUMING_MILLIS = 2_500;

    /** One whose bytes are acknowledged is only slow, and a new one would be no quicker. */
    public static final long SILENT_MILLIS = 60_000;

    /** A replica whose loop or connection is behind is waited for this long, and then taken for stuck. */
    public static final long EXCUSED_MILLIS = 5_000;

    /** Behind this much on a connection, a heartbeat may come late. */
    public static final long BACKED_UP_BYTES = 256 << 10;

    /** A loop is crowded by this many packets a second, from this many nodes. */
    public static final int CROWD_PACKETS = 2_000;

    public static final int CROWD_NODES = 48;

    /** A crowded loop enlists one funnel for each so many packets a second. */
    public static final int PACKETS_PER_FUNNEL = 1_400;

    /** How long a funnel waits for more packets before it passes them on. */
    public static final long GATHER_NANOS = 1_500_000;

    private PeerPolicy() {}
}

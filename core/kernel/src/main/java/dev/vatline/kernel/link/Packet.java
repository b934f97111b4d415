package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What travels between two kernels: chunks one way, and a report on the other.
 *
 * @param number counts this leader's packets on the link, from one
 * @param wantedBytes what the sender has on its way or waiting
 * @param acknowledged how far the receiver has told the sender that it had got
 * @param asks whether the sender wants the receiver's report at once
 * @param gapMillis how long the sender wants between packets to it, because it is short of time
 * @param passedStamp adds to the report: the last of the receiver's forks that the sender has passed
 * @param forks what the receiver must pass before it takes the chunks
 * @param stuck adds to the report, now and then, while a frame stays at the gate
 * @param slowObjects those of the sender's that the receiver has called, from version 7 on
 */
record Packet(
        long number,
        long wantedBytes,
        long acknowledged,
        boolean asks,
        Report report,
        int gapMillis,
        long passedStamp,
        List<Fork> forks,
        List<Chunk> chunks,
        @Nullable StuckFrames stuck,
        List<SlowObjects.Notice> slowObjects) {
    private static final int VERSION = 3;
    private static final int ASKS = 1;
    private static final int HAS_FORKS = 2;
    private static final int HAS_STUCK = 4;
    private static final int HAS_GAP = 8;
    private static final int HAS_SLOW_OBJECTS = 16;

    /** Far less than a link waits before it probes. */
    static final int LONGEST_GAP_MILLIS = 50;

    /**
     * What a kernel has committed of the link into it.
     *
     * @param heard the number of the last packet that it took
     * @param highest it has no frame after this one
     * @param received it has every frame up to this one
     * @param passed every frame up to this one has passed its gate
     * @param windowBytes what may be sent after the packet that it heard, or less than zero if that was overdrawn
     */
    record Report(long heard, long highest, long received, long passed, long windowBytes) {
        void write(Encoder out) {
            out.number(heard).number(highest).number(highest - received).number(received - passed);
            out.number(windowBytes);
        }

        static Report read(Decoder in) {
            long heard = in.amount();
            long highest = in.amount();
            long received = highest - in.amount();
            return new Report(heard, highest, received, received - in.amount(), in.number());
        }
    }

    byte[] encode() {
        Encoder out = new Encoder(chunks.isEmpty() ? 64 : 512);
        boolean hasForks = passedStamp != Fork.NONE || !forks.isEmpty();
        report.write(out.tag(VERSION)
                .number(number)
                .number(wantedBytes)
                .number(acknowledged)
                .tag((asks ? ASKS : 0)
                        | (hasForks ? HAS_FORKS : 0)
                        | (stuck != null ? HAS_STUCK : 0)
                        | (gapMillis > 0 ? HAS_GAP : 0)
                        | (slowObjects.isEmpty() ? 0 : HAS_SLOW_OBJECTS)));
        if (gapMillis > 0) {
            out.number(gapMillis);
        }
        if (hasForks) {
            out.number(passedStamp).list(forks, Fork::write);
        }
        out.list(chunks, Chunk::write);
        if (stuck != null) {
            stuck.write(out);
        }
        if (!slowObjects.isEmpty()) {
            out.list(slowObjects, SlowObjects.Notice::write);
        }
        return out.finish();
    }

    static Packet decode(byte[] bytes) {
        return Decoder.whole(bytes, in -> {
            int version = in.tag();
            if (version != VERSION) {
                throw new MalformedException("a packet has format " + version + ", and this release reads " + VERSION);
            }
            long number = in.amount();
            long wantedBytes = in.amount();
            long acknowledged = in.amount();
            int flags = in.below(2 * HAS_SLOW_OBJECTS);
            boolean hasForks = (flags & HAS_FORKS) != 0;
            return new Packet(
                    number,
                    wantedBytes,
                    acknowledged,
                    (flags & ASKS) != 0,
                    Report.read(in),
                    (flags & HAS_GAP) != 0 ? in.below(LONGEST_GAP_MILLIS + 1) : 0,
                    hasForks ? in.amount() : Fork.NONE,
                    hasForks ? in.list(Fork::read) : List.of(),
                    in.list(Chunk::read),
                    (flags & HAS_STUCK) != 0 ? StuckFrames.read(in) : null,
                    (flags & HAS_SLOW_OBJECTS) != 0 ? in.list(SlowObjects.Notice::read) : List.of());
        });
    }
}

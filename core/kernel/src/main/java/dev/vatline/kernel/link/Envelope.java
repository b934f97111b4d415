package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A frame, its position, and the positions that it must follow. The position comes first, because the references inside
 * the frame are described in terms of it.
 */
public final class Envelope {
    private static final int SMALL_COST = 4 << 10;

    private final int receiver;
    private final long position;
    private final long[] after;
    private final long flow;
    private @Nullable Frame frame;
    private long roughCost;
    private boolean isStranded;

    Envelope(int receiver, long position, long[] after, long flow) {
        this.flow = flow;
        this.receiver = receiver;
        this.position = position;
        this.after = after;
    }

    public int receiver() {
        return receiver;
    }

    public long position() {
        return position;
    }

    public long[] after() {
        return after;
    }

    /** Whether it has left the gate though something that it follows will never come. See {@link Abandonments}. */
    public boolean isStranded() {
        return isStranded || (frame instanceof MoveFrame.Detour detour && detour.isStranded());
    }

    void strand() {
        isStranded = true;
    }

    /** Whose work it is. Only its sender knows. */
    long flow() {
        return flow;
    }

    /** About what it will take of a grant, before it is encoded. */
    long roughCost() {
        return roughCost;
    }

    /** Whether it is a call whose answer will be sent. */
    boolean isQuestion() {
        return frame instanceof Call call && call.reply().watcher() != null;
    }

    boolean isSmallAnswer() {
        return frame instanceof Frame.Resolved && roughCost <= SMALL_COST;
    }

    /** Whether it is a small part of the hosts' work, such as a move, which may be what relieves a backlog. */
    boolean isControl() {
        boolean isForHost = frame instanceof Call call && Names.isHost(call.target());
        return roughCost <= SMALL_COST && (Names.isSystemVat(flow) || isForHost || frame instanceof MoveFrame.Signal);
    }

    /** The object that it calls, or {@link Names#NONE}. */
    long calledObject() {
        return frame instanceof Call call && !Names.isPromise(call.target()) ? call.target() : Names.NONE;
    }

    public Frame frame() {
        return Objects.requireNonNull(frame, "an envelope was left empty");
    }

    /** Puts the frame in, and returns its position. */
    public long fill(Frame contents) {
        frame = contents;
        roughCost = Costs.FRAME_BYTES + contents.sizeBytes();
        return position;
    }

    void write(Encoder out) {
        frame().write(out.names(after));
    }

    /** Reads the frames of a bundle, which must be all that is left. */
    static List<Envelope> readAll(int sender, int receiver, long firstSequence, long frames, Decoder bundle) {
        return bundle.whole(in -> {
            List<Envelope> envelopes = new ArrayList<>();
            for (long i = 0; i < frames; i++) {
                envelopes.add(read(receiver, Position.of(sender, firstSequence + i), in));
            }
            return envelopes;
        });
    }

    static Envelope read(int receiver, long position, Decoder in) {
        Envelope envelope = new Envelope(receiver, position, in.names(), SendQueue.SHARED);
        envelope.fill(Frame.read(in));
        return envelope;
    }
}

package dev.vatline.kernel.merge;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.stream.Fence;
import dev.vatline.kernel.stream.Position;
import java.util.List;

/** A merge, as the retiring kernel stores it. */
final class MergeOut {
    /** Each but {@link #SHIPPING} ends when the kernels that were told of it have answered. Stored by position. */
    enum Phase {
        /** It also waits for the last vat to leave. */
        ANNOUNCING,
        /** Its rows go to the heir by the page. */
        SHIPPING,
        /** It waits for the heir to have them all. */
        SHIPPED,
        /** It waits for every kernel to send to the heir instead, and for all earlier frames to pass. */
        TURNING,
        /** It waits for every kernel to stop sending closes, and for the links to fall silent. */
        FLUSHING,
        DONE
    }

    final int heir;

    /** Every other kernel. None is added to the cluster during a merge. */
    final List<Integer> peers;

    Phase phase = Phase.ANNOUNCING;

    /** The ticket of the splice at the heir, which holds back relayed frames until the last page has come. */
    long ticket = Names.NONE;

    /** The position of its last page. */
    long last = Position.NONE;

    /** For each link, as a position with the receiver in place of the sender: the last frame of its own work. */
    long[] unpassed = Fence.NONE;

    MergeOut(int heir, List<Integer> peers) {
        this.heir = heir;
        this.peers = peers;
    }

    void write(Encoder out) {
        out.number(heir).list(peers, (peer, to) -> to.number(peer));
        out.choice(phase).name(ticket).name(last).names(unpassed);
    }

    static MergeOut read(Decoder in) {
        MergeOut merge = new MergeOut(in.count(), in.list(Decoder::count));
        merge.phase = in.choice(Phase.values());
        merge.ticket = in.name();
        merge.last = in.name();
        merge.unpassed = in.names();
        return merge;
    }
}

package dev.vatline.node.ahead;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Leadership;
import dev.vatline.node.map.DoubtedKernels;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.AbortedBatches;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.platform.Loop;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A keeper's side of the {@link AbortedBatches}. The leader saves each kernel's latest, and gives it out once that kernel has
 * been abandoned. From then on it takes no other, so that everyone who asks gets the same answer. It gives no answer that might be
 * wrong: see {@link DoubtedKernels}.
 */
final class Notary {
    /** The first byte of its rows among the keepers'. */
    private static final byte ROWS = 16;

    private record Office(Leadership log, DoubtedKernels doubts) {}

    private final Loop loop;
    private final Self self;
    private final Fates.Post post;

    private @Nullable Leadership granted;
    private @Nullable Office office;

    Notary(Loop loop, Self self, Fates.Post post) {
        this.loop = loop;
        this.self = self;
        this.post = post;
    }

    /** It starts a moment later, when the map's new leader has told this node of every abandonment. */
    void lead(Leadership leadership, DoubtedKernels doubts) {
        granted = leadership;
        loop.execute(() -> {
            if (leadership.equals(granted)) {
                office = new Office(leadership, doubts);
            }
        });
    }

    void deposed() {
        granted = null;
        office = null;
    }

    void take(int node, PeerMessage.Testified testimony) {
        AbortedBatches aborted = testimony.aborted();
        int kernel = aborted.kernel();
        if (office != null && kernel < self.map().kernels().size() && !self.isAbandoned(kernel)) {
            save(office.log, aborted);
            Optional<Long> challenge = Optional.of(office.doubts.challenge());
            if (testimony.inReplyTo().equals(challenge)) {
                office.doubts.clear(kernel);
            }
            var receipt = new PeerMessage.Witnessed(
                    kernel, aborted.term(), office.doubts.contains(kernel) ? challenge : Optional.empty());
            office.log.commit(() -> tell(node, receipt));
        }
    }

    void take(int node, PeerMessage.AskAbortedBatches question) {
        if (office != null && self.isAbandoned(question.lost())) {
            AbortedBatches aborted = saved(office.log, question.lost());
            if (office.doubts.mayAnswer(question.from(), aborted, question.term())) {
                office.log.confirm(
                        () -> tell(node, new PeerMessage.Testified(question.from(), aborted, question.term())));
            }
        }
    }

    private void save(Leadership leadership, AbortedBatches aborted) {
        if (aborted.term() > saved(leadership, aborted.kernel()).term()) {
            Encoder row = new Encoder();
            aborted.write(row);
            leadership.rows().put(rowOf(aborted.kernel()), row.finish());
        }
    }

    private void tell(int node, PeerMessage message) {
        post.send(node, Lane.LINKS, message, false, 0);
    }

    private static AbortedBatches saved(Leadership leadership, int kernel) {
        byte[] row = leadership.rows().get(rowOf(kernel));
        return row == null ? AbortedBatches.empty(kernel) : Decoder.whole(row, AbortedBatches::read);
    }

    private static byte[] rowOf(int kernel) {
        return new Encoder().tag(ROWS).number(kernel).finish();
    }
}

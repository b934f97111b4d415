package dev.vatline.node.ahead;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Leadership;
import dev.vatline.node.charter.Self;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.Testament;
import dev.vatline.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * A keeper's side of the {@link Testament}s. The leader saves each kernel's latest, and gives it out once that kernel has
 * been abandoned. From then on it takes no other, so that everyone who asks gets the same answer.
 */
final class Notary {
    /** The first byte of its rows among the keepers'. */
    private static final byte ROWS = 16;

    private final Loop loop;
    private final Self self;
    private final Fates.Post post;

    private @Nullable Leadership granted;
    private @Nullable Leadership log;

    Notary(Loop loop, Self self, Fates.Post post) {
        this.loop = loop;
        this.self = self;
        this.post = post;
    }

    /** It starts a moment later, when the map's new leader has told this node of every abandonment. */
    void lead(Leadership leadership) {
        granted = leadership;
        loop.execute(() -> {
            if (leadership.equals(granted)) {
                log = leadership;
            }
        });
    }

    void deposed() {
        granted = null;
        log = null;
    }

    void take(int node, Testament testament) {
        if (log != null && testament.kernel() < self.map().kernels().size() && !self.isAbandoned(testament.kernel())) {
            save(log, testament);
            log.commit(() -> tell(node, new PeerMessage.Witnessed(testament.kernel(), testament.term())));
        }
    }

    void take(int node, PeerMessage.AskTestament question) {
        if (log != null && self.isAbandoned(question.lost())) {
            Testament testament = saved(log, question.lost());
            log.confirm(() -> tell(node, new PeerMessage.Testified(question.from(), testament)));
        }
    }

    private void save(Leadership leadership, Testament testament) {
        if (testament.term() > saved(leadership, testament.kernel()).term()) {
            Encoder row = new Encoder();
            testament.write(row);
            leadership.rows().put(rowOf(testament.kernel()), row.finish());
        }
    }

    private void tell(int node, PeerMessage message) {
        post.send(node, Lane.LINKS, message, false);
    }

    private static Testament saved(Leadership leadership, int kernel) {
        byte[] row = leadership.rows().get(rowOf(kernel));
        return row == null ? Testament.empty(kernel) : Decoder.whole(row, Testament::read);
    }

    private static byte[] rowOf(int kernel) {
        return new Encoder().tag(ROWS).number(kernel).finish();
    }
}

package dev.vatline.node.admin;

import dev.vatline.platform.Address;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A way to put operators' requests to a cluster, from outside it or from one of its nodes. */
public interface Administration {
    Duration USUAL_PATIENCE = Duration.ofSeconds(20);

    /**
     * Any thread may call this. It never completes exceptionally.
     *
     * @param patience how long it may go on trying before the reply is {@link AdminReply.Unavailable}
     */
    CompletableFuture<AdminReply> ask(AdminRequest request, Duration patience);

    default CompletableFuture<AdminReply> ask(AdminRequest request) {
        return ask(request, USUAL_PATIENCE);
    }

    /** One that tries these nodes first, if it has a choice. */
    default Administration startingAt(List<Address> first) {
        return this;
    }
}

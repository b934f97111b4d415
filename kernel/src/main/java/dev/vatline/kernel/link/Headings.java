package dev.vatline.kernel.link;

import java.util.HashMap;
import java.util.Map;

/** The link that each client's last large packet went to, as a guess at where its next will go. This is not stored. */
public final class Headings {
    private static final int NO_LINK = -1;

    private final Links links;
    private final Map<Long, Integer> byConnection = new HashMap<>();

    public Headings(Links links) {
        this.links = links;
    }

    /** Acts on a large packet, and notes where that sent its calls. */
    public void follow(long connection, Runnable receive) {
        links.takeBurst(0);
        receive.run();
        byConnection.put(connection, links.takeBurst(0));
    }

    /** A client that has sent no large packet yet could be heading for any link. */
    public boolean mayJoinJam(long connection) {
        Integer kernel = byConnection.get(connection);
        return kernel == null ? links.isAnyJammed() : kernel != NO_LINK && links.isJammed(kernel);
    }

    public void forget(long connection) {
        byConnection.remove(connection);
    }
}

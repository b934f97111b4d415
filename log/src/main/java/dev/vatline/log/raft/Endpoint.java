package dev.vatline.log.raft;

import io.microraft.RaftEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A member, as MicroRaft names it. */
record Endpoint(int member) implements RaftEndpoint {
    /** Stands where MicroRaft wants a member and none is meant. */
    static final Endpoint NOBODY = new Endpoint(-1);

    static int memberOf(@Nullable RaftEndpoint endpoint) {
        return endpoint == null ? NOBODY.member : ((Endpoint) endpoint).member;
    }

    static List<RaftEndpoint> all(List<Integer> members) {
        return members.stream().<RaftEndpoint>map(Endpoint::new).toList();
    }

    @Override
    public Object getId() {
        return member;
    }
}

package dev.vatline.node.admin;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows.Row;
import dev.vatline.kernel.examine.GraphFact;
import dev.vatline.kernel.examine.Page;
import dev.vatline.log.LogTail;
import dev.vatline.node.access.Denial;
import dev.vatline.node.access.Token;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.peer.Records;
import dev.vatline.node.telemetry.Balance;
import dev.vatline.node.telemetry.TraceId;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.runtime.logging.LogLine;
import dev.vatline.values.directory.AuditEntry;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The answer to an {@link AdminRequest}. */
public sealed interface AdminReply {
    /** The change has committed. */
    record Done() implements AdminReply {}

    /** Asking again will not help. */
    record Refused(String reason) implements AdminReply {}

    /** No node that could answer did. Asking again may help. */
    record Unavailable(String reason) implements AdminReply {
        public static final Unavailable NOT_HERE = new Unavailable("this node does not lead");
        public static final Unavailable NOT_A_MEMBER = new Unavailable("this node is not in its own map");

        public String describe() {
            return "the cluster did not answer: " + reason;
        }
    }

    /** How many replicas each group is meant to have, and whether the cluster was founded for development. */
    record Replication(int replicas, boolean isDevelopment) {}

    /** The map of the node that was asked, and the report of each node that answered it. */
    record Reports(
            ClusterMap map,
            ReplicaSet keepers,
            Placement placement,
            List<NodeReport> nodes,
            int clusterVersion,
            Optional<Replication> replication,
            Optional<List<String>> paused)
            implements AdminReply {
        /** The names and prefixes of the vats that are paused. */
        public List<String> pauses() {
            return paused.orElse(List.of());
        }

        /** The names of the nodes that did not answer, or that have a map older than {@code version}. */
        public List<String> nodesBehind(long version) {
            Health health = new Health(this);
            return map.members().stream()
                    .filter(node -> {
                        NodeReport report = health.node(node.id());
                        return report == null || report.mapVersion() < version;
                    })
                    .map(ClusterMap.Member::name)
                    .toList();
        }
    }

    /** One node's part of {@link Reports}. */
    record Report(NodeReport report) implements AdminReply {}

    /** How many parked turns or failures an {@link AdminRequest.Decide} found and dealt with. That has committed. */
    record Decided(int count) implements AdminReply {}

    record Tokens(List<Token> tokens) implements AdminReply {}

    /** A node's denials of tokens that its metadata still has. */
    record Unrevoked(List<Denial> denials) implements AdminReply {}

    /** The nodes that have saved a denial. */
    record Denied(List<String> nodes) implements AdminReply {
        static Denied merge(List<AdminReply> replies) {
            return new Denied(replies.stream()
                    .flatMap(reply -> reply instanceof Denied some ? some.nodes.stream() : Stream.empty())
                    .toList());
        }
    }

    /** The next entries of the audit log, or none at its end, and where to go on. */
    record Entries(List<AuditEntry> entries, long nextMillis, long nextNumber) implements AdminReply {}

    record Examined(Page page) implements AdminReply {}

    /** The next rows of a kernel's copy, or none at its end. */
    record Part(List<Row> rows) implements AdminReply {}

    /** What a kernel's next rows say of its objects. Parts are numbered from one, and the last has no rows. */
    record Scanned(long number, int rows, List<GraphFact> facts) implements AdminReply {}

    /** The next committed entries of a kernel's log. */
    record Logged(LogTail.Page page) implements AdminReply {}

    record Chartered(ClusterMetadata metadata) implements AdminReply {}

    /**
     * Spans, in the order of their starts.
     *
     * @param balances of the traces that were asked for, those that are not zero. Empty if a node of 0.5.0 answered.
     */
    record Spans(List<TraceSpan> spans, List<Memory> memories, Optional<List<Balance>> balances) implements AdminReply {
        public static final int MAX_OF_TRACE = 1_000;
        public static final int MAX_REQUESTS = 50;

        /** A node that answered has every span that started after this time. */
        public record Memory(int node, long wholeSinceMicros) {}

        /** Whether each call that these nodes know a trace to have sent is known to have ended. */
        public boolean hasEveryDelivery(TraceId trace) {
            return balances.filter(
                            open -> open.stream().noneMatch(each -> each.trace().equals(trace)))
                    .isPresent();
        }

        /** The nodes that may have had spans of a trace which started then, and did not give them. */
        public List<ClusterMap.Member> unheard(ClusterMap map, long startMicros) {
            Set<Integer> whole = memories.stream()
                    .filter(memory -> memory.wholeSinceMicros < startMicros)
                    .map(Memory::node)
                    .collect(Collectors.toSet());
            return map.members().stream()
                    .filter(node -> !whole.contains(node.id()))
                    .toList();
        }

        /** The start of a trace, some outlines, or the newest requests, out of what several loops or nodes have. */
        public static Spans merge(AdminRequest request, List<? extends AdminReply> parts) {
            List<Spans> answers = parts.stream()
                    .filter(Spans.class::isInstance)
                    .map(Spans.class::cast)
                    .toList();
            List<TraceSpan> all = answers.stream()
                    .flatMap(some -> some.spans.stream())
                    .sorted(Comparator.comparingLong(TraceSpan::startMicros))
                    .toList();
            Map<Integer, Long> wholeSince = answers.stream()
                    .flatMap(some -> some.memories.stream())
                    .collect(Collectors.toMap(Memory::node, Memory::wholeSinceMicros, Math::max, TreeMap::new));
            return new Spans(
                    switch (request) {
                        case AdminRequest.ReadTrace _ -> all.subList(0, Math.min(all.size(), MAX_OF_TRACE));
                        case AdminRequest.OutlineTraces _ -> TraceSpan.outlines(all.stream());
                        default -> all.subList(Math.max(0, all.size() - MAX_REQUESTS), all.size());
                    },
                    wholeSince.entrySet().stream()
                            .map(node -> new Memory(node.getKey(), node.getValue()))
                            .toList(),
                    answers.stream().allMatch(some -> some.balances.isPresent())
                            ? Optional.of(Balance.open(
                                    answers.stream().flatMap(some -> some.balances.orElseThrow().stream())))
                            : Optional.empty());
        }
    }

    /** Oldest first. */
    record Logs(List<LogLine> lines, int silentNodes) implements AdminReply {}

    /** The quickest of a few. */
    record RoundTrip(long micros, boolean isDiverted) implements AdminReply {}

    /** Why this is not the reply that was expected. */
    default String reason() {
        return "the cluster gave an answer to something else";
    }

    /** Throws {@link IllegalStateException}, with a message for an operator, unless it is of this type. */
    default <T extends AdminReply> T expect(Class<T> type) {
        if (!type.isInstance(this)) {
            throw new IllegalStateException(
                    Labels.printable(this instanceof Unavailable silence ? silence.describe() : reason()));
        }
        return type.cast(this);
    }

    default byte[] encode() {
        return Records.write(AdminReply.class, this, new Encoder()).finish();
    }

    static AdminReply decode(byte[] bytes) {
        return Decoder.whole(bytes, in -> Records.read(AdminReply.class, in));
    }
}

package dev.vatline.node.peer;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Versions;
import dev.vatline.node.load.DiskReport;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.load.LoadReport;
import dev.vatline.node.load.ShedOrder;
import dev.vatline.node.metadata.Difference;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.runtime.fatal.Culprit;
import java.util.List;
import java.util.Optional;

/** What nodes say to each other, one to a packet. After the first, any of them may be lost. */
public sealed interface PeerMessage {
    /** Tells these hellos from those of releases that had no {@link Versions}. It never changes again. */
    int VERSION = 6;

    /** About one connection. */
    sealed interface OfLine extends PeerMessage {}

    /** For the loop that has this group's replica. */
    sealed interface ForGroup extends PeerMessage {
        int group();
    }

    /** Too rare to need a codec of its own. See {@link Records}. */
    sealed interface Occasional extends PeerMessage {}

    /** For the node as a whole. */
    sealed interface ForNode extends Occasional {}

    /** About the metadata, which some of these names call the charter. A record's name is part of its packet. */
    sealed interface OfMap extends ForNode {}

    /**
     * Opens a connection. It keeps its form in every version, as do {@link Refused}, {@link Fetch} and {@link CharterCopy}.
     *
     * @param to the node that was meant, in case another now has its address.
     * @param loop the sender's. The receiver moves the connection to its own loop of that number.
     * @param meant the number of the process that the packets behind this one are for, if the sender knows of one
     * @param versions those that the sender reads
     * @param clusterVersion the one that it writes
     * @param testimony in case the map has forgotten the sender, which can then say nothing more
     */
    record Hello(
            int version,
            long fingerprint,
            String cluster,
            String to,
            long metadataVersion,
            int loop,
            Lane lane,
            Incarnation sender,
            long meant,
            Versions versions,
            int clusterVersion,
            Optional<Testimony> testimony)
            implements OfLine {
        /** From this release, at its oldest version. */
        public Hello(
                int version,
                long fingerprint,
                String cluster,
                String to,
                long metadataVersion,
                int loop,
                Lane lane,
                Incarnation sender,
                long meant) {
            this(
                    version,
                    fingerprint,
                    cluster,
                    to,
                    metadataVersion,
                    loop,
                    lane,
                    sender,
                    meant,
                    Versions.OF_RELEASE,
                    Versions.OF_RELEASE.oldest(),
                    Optional.empty());
        }
    }

    /** The first answer to a member's {@link Hello}. */
    record Introduction(Incarnation sender) implements OfLine, Occasional {}

    /** Asks a process to show that it still runs, because another claims its name. See {@link Incarnations}. */
    record Challenge(long challenger, boolean isAnswer) implements OfLine, Occasional {}

    /** The last thing on a connection. It keeps its form in every version. */
    record Refused(String reason) implements OfLine {}

    record Ping() implements OfLine, Occasional {}

    /** Asks for itself back, by the way that it came. */
    record Echo(boolean isAnswer) implements OfLine {}

    /**
     * A message between two nodes, on its way through a third region. See {@link Diversions}.
     *
     * @param loop of the node that sent the message, or the one that this answers
     * @param sender the number of the process that sent it
     * @param meant the number of the process that it is for, if the sender knows of one
     */
    record Diversion(int from, int to, int loop, long sender, long meant, byte[] message) implements OfLine {}

    /**
     * Answers {@link Hello} and {@link Ping}, and announces a new metadata.
     *
     * @param isSaved whether the sender would still have that version after a crash
     */
    record Here(long metadataVersion, boolean isSaved) implements OfMap {}

    /**
     * One packet of a link.
     *
     * @param term of the sender's leadership, so that every packet tells where to answer
     * @param serial counts the packets that await an answer, so that a second copy can be known. Zero for the others.
     * @param stamp the backup for which the sender has just cut, or zero
     * @param sureMillis the time by its sender when its batch was sealed, or zero if that was not sure of it
     * @param earlyBatch the number of the batch that made it, if that was not yet final
     * @param causes what such a batch depends on, encoded
     */
    record LinkPacket(
            int group,
            int from,
            long term,
            long serial,
            boolean isCopy,
            long stamp,
            long sureMillis,
            long earlyBatch,
            byte[] causes,
            byte[] packet)
            implements ForGroup {
        public static final long FINAL = 0;
        static final byte[] NO_CAUSES = {};

        public LinkPacket(int group, int from, long term, long serial, boolean isCopy, long stamp, byte[] packet) {
            this(group, from, term, serial, isCopy, stamp, 0, FINAL, NO_CAUSES, packet);
        }

        LinkPacket withSerial(long other, boolean isSecondCopy) {
            return new LinkPacket(
                    group, from, term, other, isSecondCopy, stamp, sureMillis, earlyBatch, causes, packet);
        }

        private static LinkPacket read(Decoder in) {
            int group = in.count();
            int from = in.count();
            long term = in.number();
            long serial = in.number();
            boolean isCopy = in.flag();
            long stamp = in.number();
            long sureMillis = in.amount();
            long earlyBatch = in.amount();
            byte[] causes = earlyBatch == FINAL ? NO_CAUSES : in.bytes();
            return new LinkPacket(group, from, term, serial, isCopy, stamp, sureMillis, earlyBatch, causes, in.bytes());
        }
    }

    /**
     * The batches of one term of kernel {@code from} are final up to one number, and dead after another.
     *
     * @param stored batches of any kernel that are stored, encoded. It has no bytes at version 5.
     */
    record Notice(int group, int from, long term, long finalThrough, long lastPossible, byte[] stored)
            implements ForGroup {
        public static final byte[] NONE_STORED = {};
    }

    /** Kernel {@code from} asks for a {@link Notice} that decides one of the group's batches. */
    record Inquiry(int group, int from, long term, long number) implements ForGroup {}

    /** Between a kernel and the keepers. */
    sealed interface OfAbortedBatches extends ForGroup, Occasional {}

    /**
     * From a kernel's new leader to the keepers, or from them to a kernel that has asked.
     *
     * @param inReplyTo the keepers' challenge, or the term that they were asked about
     */
    record Testified(int group, AbortedBatches aborted, Optional<Long> inReplyTo) implements OfAbortedBatches {}

    /**
     * The keepers have saved the list of aborted batches of this term.
     *
     * @param challenge they may have lost a later list, so they want this one again from a leader that is confirmed afresh
     */
    record Witnessed(int group, long term, Optional<Long> challenge) implements OfAbortedBatches {}

    /** Kernel {@code from} asks the keepers for an abandoned kernel's list of aborted batches, to decide those of a term. */
    record AskAbortedBatches(int group, int from, int lost, Optional<Long> term) implements OfAbortedBatches {}

    /**
     * One packet between a group's replicas.
     *
     * @param serial counts those to a replica in another region, so that their copies can be known. Zero for the others.
     */
    record Replication(int group, long serial, byte[] packet) implements ForGroup {
        public Replication(int group, byte[] packet) {
            this(group, 0, packet);
        }
    }

    /** Copies of consecutive {@link Replication} packets. */
    record ReplicationCopy(int group, long lastSerial, List<byte[]> packets) implements ForGroup {}

    /**
     * The sender's replica is alive, but its heartbeats or answers are held up.
     *
     * @param isMutual whether they wait behind data for the receiver, which then cannot answer them either
     */
    record Excuse(int group, boolean isMutual) implements ForGroup {}

    /** A turn has stopped the sender, or may have. Whoever leads its kernel next must know. */
    record Accusation(Culprit culprit) implements ForNode {}

    /** The turn that this accusation named has been parked or has ended well, and that has committed. */
    record Dismissal(long accusation) implements ForNode {}

    /** What the sender's disk allows a vat that has no quota. It is repeated for as long as there is a limit. */
    record ShortOfRoom(long quotaBytes) implements ForNode {}

    record WhoLeads(int group) implements ForGroup {}

    /** The leader of this term has stepped down with no successor, so its followers need not wait for its silence. */
    record Resigned(int group, long term) implements ForGroup {}

    /** Answers {@link WhoLeads}, and any packet that was sent to a replica that does not lead. */
    record Leader(int group, int node, long term) implements PeerMessage {}

    /** One copy of a packet came much later than the other: this path is losing packets. */
    record Lossy() implements Occasional {}

    /** Asks a neighbour to be a funnel for the sender, which gets this many packets. */
    record Enlist(int packetsPerSecond) implements Occasional {}

    /** Agrees to {@link Enlist}, for the next second. */
    record Enlisted() implements Occasional {}

    /** Asks that links' packets for one of the sender's kernels go through this node for a while. */
    record Funnel(int group, int node) implements Occasional {}

    /**
     * A message between two nodes, on its way to or from the funnel between them.
     *
     * @param isInward whether it is going toward the crowded node, and so should wait for company
     * @param lane on which it leaves the funnel, if it is going outward
     */
    record Relayed(int from, int to, boolean isInward, Lane lane, byte[] message) implements PeerMessage {}

    /** Copies of packets from one of the sender's kernels, for the receiver to keep in {@link Escrow}. */
    record Entrusted(int kernel, List<Relayed> packets) implements PeerMessage {}

    /**
     * Tells the leading keeper that the sender is alive, how busy, and how far the kernels that it leads have come.
     *
     * @param begun a bit for each kernel that the sender knows to have begun
     * @param filled a bit for each kernel whose replica there is not empty
     * @param needsProof whether the answer should wait until a majority of the keepers is behind it
     * @param hearsay what the sender has heard from nodes that the map has forgotten
     */
    record CheckIn(
            List<Progress> led,
            byte[] begun,
            byte[] filled,
            boolean needsProof,
            LoadReport load,
            DiskReport disk,
            int roomForKernels,
            Optional<Long> folder,
            Optional<Boolean> isPosting,
            Optional<Testimony> testimony,
            Optional<List<Testimony>> hearsay)
            implements OfMap {}

    /**
     * The leading keeper's answer to {@link CheckIn}, and so proof that no newer metadata is known.
     *
     * @param begun a bit for each kernel that has begun
     * @param held what it remembers of the kernels that the receiver holds
     * @param register the only keeper's, if that lists the receiver as a witness
     * @param mayArrive the kernels that a receiver on a new folder may open though all their replicas are moving
     * @param challenge the map's latest, if it doubts the {@link AbortedBatches} of a kernel that the receiver holds
     */
    record Counted(
            long metadataVersion,
            long term,
            boolean isProven,
            boolean hasAllKeepers,
            byte[] begun,
            List<Progress> held,
            Optional<Boolean> isFolderAccepted,
            Optional<Long> register,
            Optional<List<Integer>> mayArrive,
            Optional<Long> challenge)
            implements OfMap {}

    /** Asks for the metadata, if it is newer than this. */
    record Fetch(long metadataVersion) implements OfMap {}

    record CharterCopy(byte[] metadata) implements OfMap {}

    /** As {@link Fetch}, from a node that takes steps too. */
    record FetchSteps(long metadataVersion) implements OfMap {}

    /** From one version of the metadata to a later one. */
    record CharterStep(long from, long to, Difference difference) implements OfMap {}

    /** Tells the leading keeper that a group's members are now the replicas of this seat, from this metadata. */
    record Settled(ReplicaSet seat, long metadataVersion) implements OfMap {}

    /** From the leading keeper to a kernel's leader. */
    record Shed(ShedOrder order) implements OfMap {}

    /** Tells the leading keeper of vats that have moved, for its list. */
    record Moved(ListedMove move) implements OfMap {}

    /** For comparing clocks. */
    sealed interface OfClocks extends ForNode {}

    /** The answer repeats the asker's elapsed time, and how many confirmations its kernels had asked for. */
    record AskTime(long askedMillis, long requests) implements OfClocks {}

    /** The sender's wall clock, and the time that a majority of clocks have given it. */
    record TellTime(long askedMillis, long requests, long wallMillis, long agreedMillis) implements OfClocks {
        public static final long NOT_AGREED = 0;
    }

    /** An operator's request, passed on by the node that checked the token. */
    record Ask(long id, byte[] request) implements ForNode {}

    record Answer(long id, byte[] reply) implements ForNode {}

    default byte[] encode() {
        Encoder out = new Encoder();
        switch (this) {
            case Hello hello -> Records.write(Hello.class, hello, out.tag(0));
            case Refused(String reason) -> out.tag(1).text(reason);
            case Echo(boolean isAnswer) -> out.tag(30).flag(isAnswer);
            case Diversion diversion ->
                out.tag(31)
                        .number(diversion.from)
                        .number(diversion.to)
                        .number(diversion.loop)
                        .number(diversion.sender)
                        .number(diversion.meant)
                        .bytes(diversion.message);
            case LinkPacket link -> {
                out.tag(Tags.LINK_PACKET).number(link.group).number(link.from).number(link.term);
                out.number(link.serial).flag(link.isCopy).number(link.stamp);
                out.number(link.sureMillis).number(link.earlyBatch);
                if (link.earlyBatch != LinkPacket.FINAL) {
                    out.bytes(link.causes);
                }
                out.bytes(link.packet);
            }
            case Notice notice -> {
                out.tag(notice.stored.length == 0 ? Tags.NOTICE : Tags.NOTICE_OF_STORED);
                out.number(notice.group).number(notice.from).number(notice.term);
                out.number(notice.finalThrough).number(Long.MAX_VALUE - notice.lastPossible);
                if (notice.stored.length > 0) {
                    out.bytes(notice.stored);
                }
            }
            case Inquiry inquiry -> {
                out.tag(Tags.INQUIRY).number(inquiry.group).number(inquiry.from);
                out.number(inquiry.term).number(inquiry.number);
            }
            case Replication(int group, long serial, byte[] packet) ->
                out.tag(Tags.REPLICATION).number(group).number(serial).bytes(packet);
            case ReplicationCopy copy -> {
                out.tag(Tags.REPLICATION_COPY).number(copy.group).number(copy.lastSerial);
                out.list(copy.packets, (packet, to) -> to.bytes(packet));
            }
            case WhoLeads(int group) -> out.tag(4).number(group);
            case Leader leader ->
                out.tag(5).number(leader.group).number(leader.node + 1L).number(leader.term);
            case Resigned(int group, long term) -> out.tag(14).number(group).number(term);
            case Excuse(int group, boolean isMutual) ->
                out.tag(Tags.EXCUSE).number(group).flag(isMutual);
            case Entrusted(int kernel, List<Relayed> packets) ->
                out.tag(32)
                        .number(kernel)
                        .list(
                                packets,
                                (packet, to) ->
                                        to.number(packet.from).number(packet.to).bytes(packet.message));
            case Relayed relayed -> {
                out.tag(Tags.RELAYED).number(relayed.from).number(relayed.to).flag(relayed.isInward);
                out.flag(relayed.lane == Lane.COPIES).bytes(relayed.message);
            }
            case Occasional message -> Records.write(Occasional.class, message, out.tag(2));
        }
        return out.finish();
    }

    static PeerMessage decode(byte[] packet) {
        Decoder start = new Decoder(packet);
        int tag = start.tag();
        int version = tag == 0 ? start.count() : VERSION;
        if (version != VERSION) {
            return new Hello(version, 0, "", "", 0, 0, Lane.LINKS, new Incarnation(0, 0, List.of()), 0);
        }
        return Decoder.whole(packet, PeerMessage::read);
    }

    /** Whether a packet, from a node or a client, is one that may also be duplicated or overtaken. */
    static boolean isDatagram(byte[] packet) {
        return packet.length > 0 && packet[0] >= Tags.COMPRESSED_REPLICATION && packet[0] <= Tags.NOTICE_OF_STORED;
    }

    private static PeerMessage read(Decoder in) {
        int tag = in.tag();
        return switch (tag) {
            case 0 -> Records.read(Hello.class, in);
            case 1 -> new Refused(in.text());
            case 2 -> Records.read(Occasional.class, in);
            case 30 -> new Echo(in.flag());
            case 31 -> new Diversion(in.count(), in.count(), in.count(), in.number(), in.number(), in.bytes());
            case Tags.LINK_PACKET -> LinkPacket.read(in);
            case Tags.NOTICE, Tags.NOTICE_OF_STORED ->
                new Notice(
                        in.count(),
                        in.count(),
                        in.amount(),
                        in.amount(),
                        Long.MAX_VALUE - in.amount(),
                        tag == Tags.NOTICE ? Notice.NONE_STORED : in.bytes());
            case Tags.INQUIRY -> new Inquiry(in.count(), in.count(), in.amount(), in.amount());
            case Tags.REPLICATION -> new Replication(in.count(), in.amount(), in.bytes());
            case Tags.COMPRESSED_REPLICATION -> Compression.read(in);
            case Tags.REPLICATION_COPY -> new ReplicationCopy(in.count(), in.amount(), in.list(Decoder::bytes));
            case 4 -> new WhoLeads(in.count());
            case 5 -> new Leader(in.count(), in.count() - 1, in.number());
            case 14 -> new Resigned(in.count(), in.number());
            case Tags.EXCUSE -> new Excuse(in.count(), in.flag());
            case 32 ->
                new Entrusted(
                        in.count(),
                        in.list(each -> new Relayed(each.count(), each.count(), false, Lane.LINKS, each.bytes())));
            case Tags.RELAYED ->
                new Relayed(in.count(), in.count(), in.flag(), in.flag() ? Lane.COPIES : Lane.LINKS, in.bytes());
            default -> throw Decoder.unknown("message between nodes", tag);
        };
    }

    /** Tags that no message to or from a client has. */
    final class Tags {
        static final int COMPRESSED_REPLICATION = 62;
        private static final int REPLICATION_COPY = 63;
        private static final int LINK_PACKET = 64;
        private static final int REPLICATION = 65;
        private static final int RELAYED = 66;
        private static final int EXCUSE = 67;
        private static final int NOTICE = 68;
        private static final int INQUIRY = 69;
        private static final int NOTICE_OF_STORED = 70;

        private Tags() {}
    }
}

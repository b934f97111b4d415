package dev.vatline.node.admin;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.order.Repair;
import dev.vatline.log.LogTail;
import dev.vatline.node.access.Denial;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.peer.Records;
import dev.vatline.node.telemetry.TraceId;
import dev.vatline.values.directory.AuditEntry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** What an operator can ask of a cluster, through any of its nodes. */
public sealed interface AdminRequest {
    /** A request that goes into the audit log. A node passes it on inside a {@link Signed}. */
    sealed interface Change extends AdminRequest {}

    /** A change, and the holder of the token that asked for it. Only a node can send this. */
    record Signed(String who, Change change) implements AdminRequest {}

    /** Has the keepers store an entry of the audit log. It is safe to repeat. Only a node can send this. */
    record KeepEntry(AuditEntry entry) implements AdminRequest {}

    /** The keepers' entries of the audit log, from a key on. Gets {@link AdminReply.Entries}. */
    record ReadEntries(long fromMillis, long fromNumber) implements AdminRequest {}

    /** Every node's report. Gets {@link AdminReply.Reports}. */
    record Status() implements AdminRequest {}

    /**
     * Deals with some of a kernel's parked turns or unobserved failures, in this order. Gets {@link AdminReply.Decided}.
     *
     * @param reason why they are failed
     * @param decision a random number. A request that is sent again with it gets the first one's answer, and does nothing.
     */
    record Decide(int kernel, Action action, long[] ids, String reason, long decision) implements Change {
        public static final int MOST_IDS = 1000;

        /** Only a failure can be dismissed, and only a parked turn can be failed. */
        public enum Action {
            RETRY,
            DISMISS,
            FAIL
        }

        /** With a fresh number. A simulation that must repeat exactly takes the number from its seed. */
        public Decide(int kernel, Action action, long[] ids, String reason) {
            this(kernel, action, ids, reason, ThreadLocalRandom.current().nextLong(1L << 62, Long.MAX_VALUE));
        }

        public static Decide of(int kernel, Action action, long... ids) {
            return new Decide(kernel, action, ids, "");
        }
    }

    /**
     * Lets the replicas of a group that wait at the gate go on without the members that do not answer.
     *
     * @param present those that are not gone, which the operator's node finds out
     */
    record OverrideGate(int group, List<Integer> present, Optional<OverrideConsent> consent) implements Change {
        public OverrideGate(int group) {
            this(group, OverrideConsent.NONE);
        }

        public OverrideGate(int group, OverrideConsent consent) {
            this(group, List.of(), Optional.of(consent));
        }
    }

    /**
     * Founds the cluster if every founder answers and has no past, and gives it its first token. It needs a node's key, and is repeated until it
     * is done or refused.
     *
     * @param digest the token's. The command of 0.5.0 sends none.
     */
    record Found(Optional<String> digest) implements AdminRequest {}

    /** Asks a founder whether its configuration allows a {@link Found}. Only a node can send this. */
    record MayFound() implements AdminRequest {}

    /** One keeper's part of a {@link Found}. Only a node can send this. */
    record PermitFounding() implements AdminRequest {}

    record Amend(MetadataChange amendment) implements AdminRequest {}

    /**
     * An {@link Amend} on its way to the keepers, with the version of the metadata in which its token was found.
     *
     * @param denials those that the nodes have, if the amendment could void some. They are carried out with it.
     */
    record Propose(long metadataVersion, MetadataChange amendment, Optional<List<Denial>> denials) implements Change {
        public Propose(long metadataVersion, MetadataChange amendment) {
            this(metadataVersion, amendment, Optional.empty());
        }
    }

    /** Gives a denial to those of these nodes that can be reached. Gets {@link AdminReply.Denied}. Each also denies whatever secret it has under {@code name}. */
    record Deny(Denial denial, List<String> nodes, Optional<String> name) implements AdminRequest {
        public Deny(Denial denial, List<String> nodes) {
            this(denial, nodes, Optional.empty());
        }
    }

    /** Gets {@link AdminReply.Tokens}. A node that asks another gets {@link AdminReply.Unrevoked}. */
    record ListTokens() implements AdminRequest {}

    /** Reads some of one kernel's rows. Gets {@link AdminReply.Examined}. */
    record Examine(int kernel, Query query) implements AdminRequest {}

    record Break(int kernel, Breakage order) implements Change {}

    /** Is done only by a leader that has this version of the map, and so has abandoned what that has. */
    record MakeRepairs(int kernel, long mapVersion, Repair.Batch batch) implements Change {}

    /** One step of a backup. It is not passed on. The cut is made by the kernel's leader, and kept by all its replicas. */
    record Copy(int kernel, long backup, Step step) implements AdminRequest {
        /** Each of the first three must be done by all kernels before any is asked for the next. */
        public enum Step {
            PREPARE,
            CUT,
            CONFIRM,
            /** Gets {@link AdminReply.Part}. */
            READ,
            /** Says that the backup is still wanted. */
            KEEP,
            END,
            /** In place of {@link #PREPARE}, has the kernel tell its clients nothing from its cut until it confirms. */
            PREPARE_HOLDING,
            /** In place of the first three, for a kernel that has lost history. Its rows are part of no cut. */
            OPEN_STOPPED,
            /** As {@link #PREPARE_HOLDING}, but the cut is only marked in the log, and no rows are kept. From version 6. */
            PREPARE_MARKING
        }
    }

    /**
     * One step of a search for cycles, for the kernel's leader in this term. Gets {@link AdminReply.Scanned}.
     *
     * @param absent the kernels that take no part.
     */
    record Scan(int kernel, int term, long search, Copy.Step step, Optional<List<Integer>> absent)
            implements AdminRequest {}

    /** Empties objects that a search has found unreachable. Gets {@link AdminReply.Decided}, for the first so many. */
    record Collect(int kernel, long[] objects) implements AdminRequest {}

    /** Gets {@link AdminReply.Chartered}, with no older metadata than any that had committed when it was asked. */
    record ReadCharter() implements AdminRequest {}

    /** The latest requests that were traced. Gets {@link AdminReply.Spans}. */
    record ListTraces() implements AdminRequest {}

    /** What the nodes still have of one trace. Gets {@link AdminReply.Spans}. */
    record ReadTrace(TraceId trace) implements AdminRequest {}

    /** The first call and the last commit that each loop has of some traces. Gets {@link AdminReply.Spans}. */
    record OutlineTraces(List<TraceId> traces) implements AdminRequest {}

    /** What the nodes still have of their vats' logs. Gets {@link AdminReply.Logs}. */
    record ReadLogs(LogFilter filter) implements AdminRequest {}

    /** Has every node trace its next few requests. */
    record Sample() implements AdminRequest {}

    /** Has one node time its round trip to another. Gets {@link AdminReply.RoundTrip}. */
    record Sound(int from, int to) implements AdminRequest {}

    /** Is answered at once, by the node that gets it. */
    record Echo() implements AdminRequest {}

    /**
     * Has the keepers store copies of a host's entries. If they had all from before {@code fromMillis}, they then have all from
     * before {@code untilMillis}. Gets {@link AdminReply.Entries}, with only the time to go on from. Only a node can send this.
     */
    record KeepCopies(int host, long fromMillis, long untilMillis, List<AuditEntry> entries) implements AdminRequest {}

    /** As {@link ReadEntries}, for the keepers' copies of abandoned kernels' entries. A page before the last may be empty. */
    record ReadCopies(long fromMillis, long fromNumber) implements AdminRequest {}

    /** Has a kernel store copies of another group's entries. It is safe to repeat. Only a node can send this. */
    record KeepMapEntries(int kernel, List<AuditEntry> entries) implements AdminRequest {}

    /** Gets the {@link AdminReply.Part} after so many rows of a confirmed cut, from any replica. It is not passed on. */
    record ResumeCopy(int kernel, long backup, long rowsBefore) implements AdminRequest {}

    /** As {@link ResumeCopy}, for {@link AdminReply.Scanned}. It is passed on, and the replica on this node answers. */
    record ResumeScan(int kernel, int node, long search, long rowsBefore) implements AdminRequest {}

    /** A request of an archiver, for the node that gets it. It is not passed on. From version 6. */
    sealed interface OfArchiver extends AdminRequest {}

    /** Has a replica keep its log from a place on for a while. Gets {@link AdminReply.Logged}, if entries are wanted. */
    record ReadLog(int kernel, long reader, LogTail.Place after, boolean wantsEntries) implements OfArchiver {}

    /** Gets {@link AdminReply.Logged}, with no entries and the place after a cut's mark. */
    record FindMark(int kernel, long cut) implements OfArchiver {}

    /**
     * Says how far the cluster is archived.
     *
     * @param cutMillis the time of the last cut that is stored, or zero if none is yet. Empty if archiving has ended on purpose.
     */
    record Archived(Optional<Long> cutMillis) implements OfArchiver {}

    default byte[] encode() {
        return Records.write(AdminRequest.class, this, new Encoder()).finish();
    }

    static AdminRequest decode(byte[] bytes) {
        return Decoder.whole(bytes, in -> Records.read(AdminRequest.class, in));
    }
}

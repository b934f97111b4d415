package dev.vatline.node.admin;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.order.Repair;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.telemetry.TraceId;
import java.util.List;

/** What an operator can ask of a cluster, through any of its nodes. */
public sealed interface AdminRequest {
    /** Every node's report. Gets {@link AdminReply.Reports}. */
    record Status() implements AdminRequest {}

    /**
     * Deals with some of a kernel's parked turns or unobserved failures, in this order. Gets {@link AdminReply.Decided}.
     *
     * @param reason why they are failed
     */
    record Decide(int kernel, Action action, long[] ids, String reason) implements AdminRequest {
        public static final int MOST_IDS = 1000;

        /** Only a failure can be dismissed, and only a parked turn can be failed. */
        public enum Action {
            RETRY,
            DISMISS,
            FAIL
        }

        public static Decide of(int kernel, Action action, long... ids) {
            return new Decide(kernel, action, ids, "");
        }

        /** Returns how many of them were there to be dealt with. */
        public int apply(Kernel leader) {
            int count = 0;
            for (long id : ids) {
                boolean isDone = switch (action) {
                    case RETRY -> leader.retry(id);
                    case DISMISS -> leader.dismiss(id);
                    case FAIL -> leader.fail(id, reason);
                };
                count += isDone ? 1 : 0;
            }
            return count;
        }
    }

    /** Lets the replicas of a group that wait at the gate go on without the members that do not answer. */
    record OverrideGate(int group) implements AdminRequest {}

    record Amend(Amendment amendment) implements AdminRequest {}

    /** An {@link Amend} on its way to the keepers, with the version of the charter in which its token was found. */
    record Propose(long charterVersion, Amendment amendment) implements AdminRequest {}

    /** Gets {@link AdminReply.Tokens}. */
    record ListTokens() implements AdminRequest {}

    /** Reads some of one kernel's rows. Gets {@link AdminReply.Examined}. */
    record Examine(int kernel, Query query) implements AdminRequest {}

    record Break(int kernel, Breakage order) implements AdminRequest {}

    /** Is done only by a leader that has this version of the map, and so has abandoned what that has. */
    record MakeRepairs(int kernel, long mapVersion, Repair.Batch batch) implements AdminRequest {}

    /** One step of a backup. It must be sent to the node that leads the kernel, and is not passed on. */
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
            END
        }
    }

    /** Gets {@link AdminReply.Chartered}, with no older a charter than any that had committed when it was asked. */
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

    default byte[] encode() {
        Encoder out = new Encoder();
        switch (this) {
            case Status _ -> out.tag(0);
            case Decide decide -> Records.write(decide, out.tag(2));
            case OverrideGate(int group) -> out.tag(4).number(group);
            case Amend(Amendment amendment) -> amendment.write(out.tag(5));
            case Propose(long version, Amendment amendment) ->
                amendment.write(out.tag(16).number(version));
            case ListTraces _ -> out.tag(64);
            case ReadTrace read -> Records.write(read, out.tag(65));
            case OutlineTraces outline -> Records.write(outline, out.tag(69));
            case Sample _ -> out.tag(66);
            case Sound sound -> Records.write(sound, out.tag(67));
            case Echo _ -> out.tag(68);
            case ReadLogs read -> Records.write(read, out.tag(96));
            case ListTokens _ -> out.tag(6);
            case Copy copy -> Records.write(copy, out.tag(48));
            case ReadCharter _ -> out.tag(49);
            case Examine examine -> Records.write(examine, out.tag(32));
            case Break order -> Records.write(order, out.tag(33));
            case MakeRepairs order -> Records.write(order, out.tag(40));
        }
        return out.finish();
    }

    static AdminRequest decode(byte[] bytes) {
        return Decoder.whole(bytes, in -> {
            int tag = in.tag();
            return switch (tag) {
                case 0 -> new Status();
                case 2 -> Records.read(Decide.class, in);
                case 4 -> new OverrideGate(in.count());
                case 5 -> new Amend(Amendment.read(in));
                case 6 -> new ListTokens();
                case 16 -> new Propose(in.number(), Amendment.read(in));
                case 48 -> Records.read(Copy.class, in);
                case 49 -> new ReadCharter();
                case 32 -> Records.read(Examine.class, in);
                case 33 -> Records.read(Break.class, in);
                case 40 -> Records.read(MakeRepairs.class, in);
                case 64 -> new ListTraces();
                case 65 -> Records.read(ReadTrace.class, in);
                case 69 -> Records.read(OutlineTraces.class, in);
                case 66 -> new Sample();
                case 67 -> Records.read(Sound.class, in);
                case 68 -> new Echo();
                case 96 -> Records.read(ReadLogs.class, in);
                default -> throw Decoder.unknown("operator's request", tag);
            };
        });
    }
}

package dev.vatline.node.admin;

import dev.vatline.kernel.bytes.Decoder;
import dev.vatline.kernel.bytes.Encoder;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Query;
import dev.vatline.node.charter.Amendment;

/** What an operator can ask of a cluster, through any of its nodes. */
public sealed interface AdminRequest {
    /** Every node's report. Gets {@link AdminReply.Reports}. */
    record Status() implements AdminRequest {}

    /** The failures that nobody observed, in every kernel. Gets {@link AdminReply.Failures}. */
    record ListFailures() implements AdminRequest {}

    record Retry(int kernel, long failure) implements AdminRequest {}

    record Dismiss(int kernel, long failure) implements AdminRequest {}

    /** Lets the replicas of a group that wait at the gate go on without the members that do not answer. */
    record OverrideGate(int group) implements AdminRequest {}

    record Amend(Amendment amendment) implements AdminRequest {}

    /** Gets {@link AdminReply.Tokens}. */
    record ListTokens() implements AdminRequest {}

    /** Reads some of one kernel's rows. Gets {@link AdminReply.Examined}. */
    record Examine(int kernel, Query query) implements AdminRequest {}

    record Break(int kernel, Breakage order) implements AdminRequest {}

    default byte[] encode() {
        Encoder out = new Encoder();
        switch (this) {
            case Status _ -> out.tag(0);
            case ListFailures _ -> out.tag(1);
            case Retry(int kernel, long failure) -> out.tag(2).number(kernel).number(failure);
            case Dismiss(int kernel, long failure) -> out.tag(3).number(kernel).number(failure);
            case OverrideGate(int group) -> out.tag(4).number(group);
            case Amend(Amendment amendment) -> amendment.write(out.tag(5));
            case ListTokens _ -> out.tag(6);
            case Examine examine -> Records.write(examine, out.tag(32));
            case Break order -> Records.write(order, out.tag(33));
        }
        return out.finish();
    }

    static AdminRequest decode(byte[] bytes) {
        return Decoder.whole(bytes, in -> {
            int tag = in.tag();
            return switch (tag) {
                case 0 -> new Status();
                case 1 -> new ListFailures();
                case 2 -> new Retry(in.count(), in.number());
                case 3 -> new Dismiss(in.count(), in.number());
                case 4 -> new OverrideGate(in.count());
                case 5 -> new Amend(Amendment.read(in));
                case 6 -> new ListTokens();
                case 32 -> Records.read(Examine.class, in);
                case 33 -> Records.read(Break.class, in);
                default -> throw Decoder.unknown("operator's request", tag);
            };
        });
    }
}

package dev.vatline.node.admin;

import dev.vatline.kernel.bytes.Decoder;
import dev.vatline.kernel.bytes.Encoder;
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
                default -> throw Decoder.unknown("operator's request", tag);
            };
        });
    }
}

package dev.vatline.platform.wire;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/** A kernel whose new vats and sessions go to an heir. */
public sealed interface Replaced permits Retiree, Alias, UnfinishedMerge {
    int kernel();

    int heir();

    /** Whether it still counts toward its region's kernels, so that none is opened in its place. */
    boolean isCounted();

    Replaced uncounted();

    /** An alias's bytes are part of a restored cluster's fingerprint, so they cannot change. */
    default void write(Encoder out) {
        out.number(kernel()).number(heir());
        switch (this) {
            case Retiree it
            when it.isClosed() -> out.tag(4).flag(it.isCounted()).text(it.formerRegion());
            case Retiree it -> out.tag(0).flag(it.isCounted()).flag(false);
            case UnfinishedMerge it -> out.tag(1).flag(it.isCounted()).flag(it.hasStranded());
            case Alias it -> out.tag(3).flag(it.isCounted()).flag(it.hasStranded());
        }
    }

    static Replaced read(Decoder in) {
        int kernel = in.count();
        int heir = in.count();
        int tag = in.tag();
        boolean isCounted = in.flag();
        return switch (tag) {
            case 0 -> new Retiree(kernel, heir, in.flag(), isCounted, "");
            case 1, 2 -> new UnfinishedMerge(kernel, heir, isCounted, in.flag());
            case 3 -> new Alias(kernel, heir, isCounted, in.flag());
            case 4 -> new Retiree(kernel, heir, true, isCounted, in.text().intern());
            default -> throw Decoder.unknown("retired kernel", tag);
        };
    }
}

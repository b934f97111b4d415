package dev.vatline.kernel;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;

/**
 * What one connection has sent and has not heard to be delivered. Below the soft limit it is a rough estimate.
 *
 * @param source the name of a vat, or of a client's session
 * @param kernel where it sent to, or {@link #ALL_KERNELS} for a client
 */
public record Backlog(String source, int kernel, long undeliveredBytes, boolean isPaced, boolean isCut) {
    public static final int ALL_KERNELS = -1;

    public void write(Encoder out) {
        out.text(source).number(kernel + 1L).number(undeliveredBytes);
        out.flag(isPaced).flag(isCut);
    }

    public static Backlog read(Decoder in) {
        return new Backlog(in.text(), in.count() - 1, in.number(), in.flag(), in.flag());
    }
}

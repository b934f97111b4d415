package dev.vatline.node.charter;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.runtime.Grant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * An operator's limit on what each of some vats may have saved.
 *
 * @param vats a whole name, or a prefix that ends in {@code *}
 */
public record Quota(String vats, long bytes) {
    /** The one for the vat's whole name, or else for its longest prefix. */
    public static Optional<Quota> find(List<Quota> quotas, String vat) {
        return quotas.stream()
                .filter(quota -> Grant.matches(List.of(quota.vats), vat))
                .max(Comparator.comparingInt(
                        quota -> quota.vats.equals(vat) ? Integer.MAX_VALUE : quota.vats.length()));
    }

    /**
     * For a vat that has none. Once a disk is half full, a vat may be as large as the free space, which a compaction of its rows
     * needs. A tenth of the disk is always allowed, so that small vats are not blamed for what fills it.
     */
    static long defaultBytes(long freeBytes, long totalBytes) {
        return freeBytes >= totalBytes / 2
                ? Long.MAX_VALUE
                : Math.max(Math.max(freeBytes, totalBytes / 10), Surroundings.LEAST_QUOTA_BYTES);
    }

    void write(Encoder out) {
        out.text(vats).number(bytes);
    }

    static Quota read(Decoder in) {
        return new Quota(in.text(), in.number());
    }
}

package dev.vatline.node.metadata;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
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

    void write(Encoder out) {
        out.text(vats).number(bytes);
    }

    static Quota read(Decoder in) {
        return new Quota(in.text(), in.number());
    }
}

package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.wire.Outcome;
import org.jspecify.annotations.Nullable;

/** An object or a resolver, at its home. */
public final class Export {
    private static final RowHistory[] HISTORIES = RowHistory.values();

    final long vat;

    /** The weights of all its handles, and one for each saved message to it. */
    long count;

    /** The promise that a resolver has yet to decide. */
    long promise;

    /** One more than the index of the mail that may collect it. Earlier such mail could be ahead of a call. */
    long collectedBy;

    RowHistory rows = RowHistory.NONE;

    /** Whether its own vat's reference to it is stranded, while that vat has no entry for it. */
    boolean isStrandedForOwner;

    /** What else has broken the reference that it saves to itself, while its vat has no entry for it. */
    Outcome.@Nullable Failure cutForOwner;

    Export(long vat, long promise) {
        this.vat = vat;
        this.promise = promise;
    }

    /** A resolver that only its maker holds. */
    static Export ofResolver(long promise) {
        Export export = new Export(Names.NONE, promise);
        export.count = Handles.MINTED_WEIGHT;
        return export;
    }

    /** {@link Names#NONE} for a resolver. */
    public long vat() {
        return vat;
    }

    public boolean hasRows() {
        return rows != RowHistory.NONE;
    }

    /** Whether an object has had weight back that it has yet to count. The addition was lost, or is on a detour. */
    boolean isOwedWeight() {
        return count < 0 && vat != Names.NONE;
    }

    void write(Encoder out) {
        out.name(vat).name(promise).number(count).number(collectedBy).choice(rows);
        out.flag(isStrandedForOwner).optional(cutForOwner, Outcome::write);
    }

    static Export read(Decoder in) {
        Export export = new Export(in.name(), in.name());
        export.count = in.number();
        export.collectedBy = in.number();
        export.rows = in.choice(HISTORIES);
        export.isStrandedForOwner = in.flag();
        export.cutForOwner = in.optional(Outcome::readFailure);
        return export;
    }
}

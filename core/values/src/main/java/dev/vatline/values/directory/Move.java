package dev.vatline.values.directory;

import java.util.Optional;

/** A request to move a vat: to a kernel, or else to the one in a region that its name's hash chooses. */
public record Move(String name, Optional<Integer> kernel, Optional<String> region, Authority authority) {
    /** Which vats a request may move, and where to. */
    public enum Authority {
        /** Only within its region, and only a vat that is known to have been placed by its name's hash. */
        BALANCING,
        /** Anywhere, unless it was placed on a kernel or beside another vat, or has one beside it. */
        OPERATOR,
        FORCED
    }

    public static Move to(String name, int kernel, Authority authority) {
        return new Move(name, Optional.of(kernel), Optional.empty(), authority);
    }
}

package dev.vatline.runtime.service;

import dev.vatline.wire.LabelId;
import java.util.List;
import java.util.Optional;

/**
 * Some of the lane objects that a service made before cluster version 6.
 *
 * @param last the object after which the next page begins, if there may be one
 */
public record OldLanePage(List<OldLane> lanes, Optional<Long> last) {
    /** An object, with the kernel in which it gave its kin. */
    public record OldLane(long object, LabelId kin, int home) {}
}

package dev.vatline.kernel.stream;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MergeStage;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.store.Store;
import java.util.Arrays;

/**
 * Turns a fence into a merged kernel into one at its heir.
 *
 * <p>K is being merged into H. Ann has sent m1 to K, and now sends m2 to H. She first sends a close to K, behind m1, and a
 * splice to H. K passes m1 and the close on, and m2 follows the splice. Once all that K was sent has passed, old fences are empty.
 */
record FenceTranslation(Store store, Links links, Successors successors, Abandonments abandonments) {
    /** A position at the heir that passes only after all of {@code fence}, or {@link Position#NONE}. */
    long translate(int merged, long[] fence) {
        long[] open = Fence.without(fence, position -> links.isKnownPassed(merged, position));
        if (open.length == 0) {
            return Position.NONE;
        }
        if (successors.hasReached(merged, MergeStage.FLUSHED)) {
            return Arrays.stream(open).anyMatch(position -> mayBeLost(merged, position))
                    ? Position.lost(abandonments.kernels().findFirst().orElseThrow())
                    : Position.NONE;
        }
        int heir = successors.of(merged);
        long ticket = store.fresh(Names.Kind.RECORD);
        links.postExactly(merged, open, true)
                .fill(new Frame.Close(Names.host(heir), false, ticket, Frame.Reach.MARKER, Via.NONE));
        return links.postExactly(heir, Fence.NONE, true)
                .fill(new Frame.Splice(Names.host(heir), ticket, Frame.Splice.UNTIL_CLOSED));
    }

    /** Nobody knows any more which of an abandoned kernel's frames came, so each counts as lost. */
    private boolean mayBeLost(int merged, long position) {
        return switch (successors.doubt(merged)) {
            case NONE -> false;
            case OF_ABANDONED_SENDERS ->
                abandonments.has(Position.sender(position)) || abandonments.isStranded(merged, position);
            case ALL -> true;
        };
    }
}

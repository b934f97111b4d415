package dev.vatline.log.store;

import dev.vatline.log.LogTuning;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Turns pages of resident rows into rows of the checkpoint's own. Whole rows take several times the memory of their pages,
 * so it goes in steps. Each deletes the pages that it has copied, so a crash between two does no harm.
 */
final class Spill {
    private Spill() {}

    /**
     * Returns the checkpoint's new mark. Blocks.
     *
     * @param pages in order
     */
    static Mark of(List<RowPage> pages, Checkpoint checkpoint, Mark before, LogTuning tuning) {
        Mark mark = before;
        for (int next = 0; next < pages.size(); ) {
            BitSet spaces = (BitSet) mark.spaces().clone();
            List<Cell> writes = new ArrayList<>();
            List<Cell> deletions = new ArrayList<>();
            for (long bytes = 0; next < pages.size() && bytes < tuning.overlayBytes(); next++) {
                RowPage page = pages.get(next);
                for (int number = 0; number < page.count(); number++) {
                    writes.add(page.row(number));
                    bytes += Cell.HEAP_BYTES + PackedRow.sizeOf(writes.getLast());
                }
                spaces.set(page.firstKey().space());
                deletions.add(page.stored().deletion());
            }
            mark = new Mark(mark.position(), mark.members(), spaces, mark.pages() - deletions.size());
            writes.addFirst(mark.toCell());
            writes.addAll(deletions);
            checkpoint.write(writes);
        }
        return mark;
    }
}

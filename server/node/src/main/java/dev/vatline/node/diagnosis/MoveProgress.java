package dev.vatline.node.diagnosis;

import dev.vatline.kernel.VatMove;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;

/** Follows the move of a vat that was in kernel {@code source} when it was asked to move. */
public final class MoveProgress {
    private final Probe probe;
    private final String vat;
    private final int source;
    private String words = "";
    private long mostBytes;

    /** The fewest that the source has had on their way to the target, since it handed the vat over. */
    private long fewestFrames = Long.MAX_VALUE;

    public MoveProgress(Probe probe, String vat, int source) {
        this.probe = probe;
        this.vat = vat;
        this.source = source;
    }

    /** One sentence about how far it had got at the last look. */
    public String words() {
        return words;
    }

    /** Returns whether it has got further since the last look, even by too little to change the words. */
    public boolean look() {
        String wordsBefore = words;
        long bytesBefore = mostBytes;
        long framesBefore = fewestFrames;
        words = read();
        return !words.equals(wordsBefore) || mostBytes > bytesBefore || fewestFrames < framesBefore;
    }

    private String read() {
        for (Fact.Leaving leaving : probe.read(source, Query.of(Range.all(Space.LEAVING_VATS)), Fact.Leaving.class)) {
            if (leaving.move().name().equals(vat)) {
                return read(leaving.move(), leaving.hasStopped());
            }
        }
        return probe.isSilent(source)
                ? "Kernel " + source + " does not answer."
                : "Waiting for the directory, or for the new kernel to fetch the program.";
    }

    private String read(VatMove move, boolean hasStopped) {
        String target = probe.site(move.target());
        mostBytes = Math.max(mostBytes, move.copiedBytes());
        if (move.hasMoved()) {
            Fact.Outgoing link = probe.row(source, Space.LINKS, move.target(), 0, Fact.Outgoing.class);
            fewestFrames = link == null ? fewestFrames : Math.min(fewestFrames, link.frames());
            return "Handed over to " + target + ". Waiting for word that it runs there.";
        }
        String size = Words.size(move.copiedBytes());
        if (hasStopped) {
            return "Stopped, to hand over what waits for it. Sent " + size + " in all to " + target + ".";
        }
        Fact.Sizes sizes = probe.row(move.source(), Space.SAVED_SIZES, move.vat(), 0, Fact.Sizes.class);
        // More is copied than the vat has saved: rows that change, and the kernel's own rows for its objects.
        long savedBytes = sizes == null ? -1 : sizes.totals().bytes();
        String whole = move.copiedBytes() <= savedBytes ? " of about " + Words.size(savedBytes) : "";
        return "Copied " + size + whole + " to " + target + ", while it runs.";
    }
}

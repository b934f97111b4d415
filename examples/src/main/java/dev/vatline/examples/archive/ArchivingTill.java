package dev.vatline.examples.archive;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;

/** A till with no outbox table and no retry loop: the call to the archive is saved with the payment. */
public final class ArchivingTill extends Durable<TillSteps> implements Till, TillSteps {
    private final Archive archive;
    private long taken;
    private long archived;

    public ArchivingTill(Archive archive) {
        this.archive = archive;
    }

    @Override
    public Promise<Long> take(String payer, long cents) {
        Promise<Void> written = archive.write(payer, cents);
        after(written).confirm(written);
        return Promise.of(++taken);
    }

    @Override
    public void confirm(Promise<Void> written) {
        // If the write failed, this throws its failure, which goes on the operator's list.
        written.get();
        archived++;
    }

    @Override
    public Promise<Tally> tally() {
        return Promise.of(new Tally(taken, archived));
    }
}

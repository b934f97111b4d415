package dev.vatline.node.archive;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Storage;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.ArchiveReport;
import dev.vatline.node.file.SavedFile;
import dev.vatline.platform.Loop;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** What an archiver last told this node. It is saved, so that a gap still shows after a restart. It belongs to one loop. */
public final class ArchiveNote {
    private final Loop loop;
    private final LongSupplier nowMillis;
    private final SavedFile file;
    private volatile Optional<Long> cutMillis;
    private volatile boolean isNewcomer;

    /**
     * Blocks.
     *
     * @param nowMillis the cluster's time
     */
    public ArchiveNote(Loop loop, Storage storage, LongSupplier nowMillis) {
        this.loop = loop;
        this.nowMillis = nowMillis;
        file = new SavedFile(loop, storage, "archived");
        cutMillis = Optional.ofNullable(file.load())
                .map(saved -> Decoder.whole(saved, in -> in.list(Decoder::number)))
                .flatMap(times -> times.stream().findAny());
    }

    /** Takes an {@link AdminRequest.Archived}. */
    public void take(Optional<Long> told, Consumer<AdminReply> reply) {
        Optional<Long> known = cutMillis;
        cutMillis = told.map(millis -> millis == 0 ? known.orElse(millis) : millis);
        if (!cutMillis.equals(known)) {
            file.save(new Encoder()
                    .list(cutMillis.stream().toList(), (millis, out) -> out.number(millis))
                    .finish());
        }
        reply.accept(new AdminReply.Done());
    }

    /** This node has just been added. An archiver that has yet to hear of it may want its logs. */
    public void noteJoining() {
        isNewcomer = true;
        loop.schedule(ArchiveReport.GAP.toNanos(), () -> isNewcomer = false);
    }

    /** Whether the cluster has an archive, or this node is too new to know. Any loop may ask. */
    public boolean mayBePresent() {
        return isNewcomer || cutMillis.isPresent();
    }

    /** A cut that a wrong clock has put in the future counts as none, or it would hide a gap until then. */
    public Optional<ArchiveReport> report() {
        long now = nowMillis.getAsLong();
        return cutMillis
                .map(millis -> millis > now + ArchiveReport.GAP.toMillis() ? 0 : millis)
                .map(millis -> new ArchiveReport(millis, Math.max(0, now - millis)));
    }
}

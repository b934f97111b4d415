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

/** What an archiver last told this node. It is saved, so that a gap still shows after a restart. It belongs to one loop. */
public final class ArchiveNote {
    private final Loop loop;
    private final SavedFile file;
    private Optional<Long> cutMillis;

    /** Blocks. */
    public ArchiveNote(Loop loop, Storage storage) {
        this.loop = loop;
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

    public Optional<ArchiveReport> report() {
        return cutMillis.map(millis -> new ArchiveReport(millis, Math.max(0, loop.wallMillis() - millis)));
    }
}

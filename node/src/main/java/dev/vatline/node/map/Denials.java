package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Storage;
import dev.vatline.node.access.Denial;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.charter.Self;
import dev.vatline.node.file.SavedFile;
import dev.vatline.platform.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The {@link Denial}s that this node has been given, and their file. The first loop owns it. */
public final class Denials {
    private final Self self;
    private final SavedFile file;
    private final Runnable changed;
    private final Set<Denial> all = new LinkedHashSet<>();

    public Denials(Loop loop, Storage storage, Self self, Runnable changed) {
        this.self = self;
        this.changed = changed;
        file = new SavedFile(loop, storage, "denials");
        byte[] saved = file.load();
        if (saved != null) {
            all.addAll(Decoder.whole(saved, in -> in.list(each -> new Denial(each.text(), each.text()))));
            self.setDenials(all);
        }
    }

    /** It names this node in the reply only if the token is refused here, also after a crash. */
    public void add(Denial denial, Consumer<AdminReply> reply) {
        if (self.savedVersion() == self.charter().version()) {
            all.removeIf(old -> !self.listsToken(old.digest()));
        }
        all.add(denial);
        self.setDenials(all);
        changed.run();
        file.save(
                new Encoder()
                        .list(all, (each, out) -> out.text(each.digest()).text(each.byDigest()))
                        .finish(),
                isSaved -> reply.accept(new AdminReply.Denied(
                        isSaved && self.listsToken(denial.byDigest()) ? List.of(self.name()) : List.of())));
    }
}

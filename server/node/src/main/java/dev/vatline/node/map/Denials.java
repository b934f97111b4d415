package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.Storage;
import dev.vatline.node.access.Denial;
import dev.vatline.node.access.Token;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRouter;
import dev.vatline.node.file.SavedFile;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** The {@link Denial}s that this node has been given, and their file. It has the keepers revoke each denied token as soon as they can. The first loop owns it. */
public final class Denials {
    private static final long RETRY_NANOS = 10_000_000_000L;

    private final Loop loop;
    private final AdminRouter router;
    private final Self self;
    private final SavedFile file;
    private final Runnable changed;
    private final Set<Denial> all = new LinkedHashSet<>();
    private boolean isProposalDue;

    public Denials(Loop loop, Storage storage, Self self, AdminRouter router, Runnable changed) {
        this.loop = loop;
        this.router = router;
        this.self = self;
        this.changed = changed;
        file = new SavedFile(loop, storage, "denials");
        byte[] saved = file.load();
        if (saved != null) {
            all.addAll(Decoder.whole(saved, in -> in.list(each -> new Denial(each.text(), each.text()))));
            self.setDenials(all);
            loop.execute(this::proposeLater);
        }
    }

    /** It names this node in the reply only if the token is refused here, also after a crash. */
    public void add(AdminRequest.Deny request, Consumer<AdminReply> reply) {
        Denial denial = request.denial();
        if (self.savedVersion() == self.metadata().version()) {
            all.removeIf(old -> !self.listsToken(old.digest()));
        }
        Set<Denial> asked = new LinkedHashSet<>(List.of(denial));
        request.name()
                .ifPresent(name -> self.metadata().tokens().stream()
                        .filter(token ->
                                token.name().equals(name) && !token.digest().equals(denial.byDigest()))
                        .forEach(token -> asked.add(new Denial(token.digest(), denial.byDigest()))));
        all.addAll(asked);
        self.setDenials(all);
        // The last administrator's is not kept, or it would take effect unannounced once there is another.
        boolean isSpared = self.listsToken(denial.byDigest())
                && all.removeIf(each -> asked.contains(each) && !self.isDenied(each.digest()));
        self.setDenials(all);
        changed.run();
        proposeLater();
        file.save(
                new Encoder()
                        .list(all, (each, out) -> out.text(each.digest()).text(each.byDigest()))
                        .finish(),
                isSaved -> reply.accept(new AdminReply.Denied(
                        isSaved && !isSpared && self.listsToken(denial.byDigest())
                                ? List.of(self.name())
                                : List.of())));
    }

    public AdminReply unrevoked() {
        return new AdminReply.Unrevoked(all.stream()
                .filter(denial -> listed(denial.digest()).isPresent())
                .toList());
    }

    private void proposeLater() {
        if (!isProposalDue) {
            isProposalDue = true;
            loop.schedule(RETRY_NANOS, this::propose);
        }
    }

    /** The keepers take it only from their newest metadata, in which the name has this secret and the sender is not revoked. */
    private void propose() {
        isProposalDue = false;
        for (Denial denial : List.copyOf(all)) {
            listed(denial.digest())
                    .ifPresent(token -> listed(denial.byDigest()).ifPresent(sender -> {
                        router.handle(
                                new AdminRequest.Amend(new MetadataChange.Revoke(token.name())),
                                sender.grant().holder(),
                                _ -> {});
                        proposeLater();
                    }));
        }
    }

    private Optional<Token> listed(String digest) {
        return self.metadata().tokens().stream()
                .filter(token -> token.digest().equals(digest))
                .findFirst();
    }
}

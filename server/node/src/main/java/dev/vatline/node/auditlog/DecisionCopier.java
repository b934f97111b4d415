package dev.vatline.node.auditlog;

import dev.vatline.base.Names;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRouter;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Loop;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention.Line;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * Holds back the answer to a change that a node made in a kernel, such as a dismissal, until another kernel has a copy of its entry. It copies all of
 * that kernel's recent entries, since a repeated request does not say what its first try did. It belongs to the first loop.
 */
public final class DecisionCopier {
    /** Longer than a command repeats a request. */
    private static final long RECENT_MILLIS = 60_000;

    private static final long PAUSE_NANOS = 20_000_000;
    private static final int MOST_PAUSES = 50;

    private static final AdminReply UNCOPIED = new AdminReply.Unavailable(
            "the change has been made, but its entry in the audit log has no second copy yet");

    private final Loop loop;
    private final Self self;
    private final AdminRouter router;
    private final IntFunction<Loop> loopOfKernel;
    private final LongSupplier nowMillis;
    private final Map<Integer, CopyCursor> cursors = new HashMap<>();

    public DecisionCopier(
            Loop loop, Self self, AdminRouter router, IntFunction<Loop> loopOfKernel, LongSupplier nowMillis) {
        this.loop = loop;
        this.self = self;
        this.router = router;
        this.loopOfKernel = loopOfKernel;
        this.nowMillis = nowMillis;
    }

    /** Gives the answer to a change that has committed, or says that it is not confirmed. Any loop may call this. */
    public void confirm(KernelDriver driver, AdminReply answer, Consumer<AdminReply> reply) {
        if (self.kernelsApartFrom(driver.id()).isEmpty()) {
            reply.accept(answer);
        } else {
            loop.execute(() -> copy(driver, MOST_PAUSES, isCopied -> reply.accept(isCopied ? answer : UNCOPIED)));
        }
    }

    private void copy(KernelDriver driver, int pauses, Consumer<Boolean> then) {
        long sinceMillis = nowMillis.getAsLong() - RECENT_MILLIS;
        CopyCursor last = cursors.get(driver.id());
        CopyCursor cursor = last == null || last.next().timeMillis() < sinceMillis
                ? new CopyCursor(driver.id(), sinceMillis)
                : last;
        Consumer<Optional<List<Line>>> take = news -> {
            if (news.isEmpty() && pauses > 0) {
                loop.schedule(PAUSE_NANOS, () -> copy(driver, pauses - 1, then));
            } else if (news.isEmpty() || news.get().isEmpty()) {
                then.accept(news.isPresent());
            } else {
                send(driver.id(), news.get(), () -> then.accept(false), () -> {
                    cursors.put(driver.id(), cursor.after(news.get()));
                    copy(driver, pauses, then);
                });
            }
        };
        loopOfKernel
                .apply(driver.id())
                .execute(() -> driver.read(
                        kernel -> hostHasMail(kernel, driver.id())
                                ? Optional.<List<Line>>empty()
                                : Optional.of(cursor.news(kernel)),
                        news -> loop.execute(() -> take.accept(news))));
    }

    /** The host writes an entry in a turn of its own, which may still wait. */
    private static boolean hostHasMail(Kernel kernel, int id) {
        return !kernel.examine(Query.of(Range.under(Space.INBOXES, Names.systemVat(id)))
                        .atMost(1))
                .facts()
                .isEmpty();
    }

    private void send(int kernel, List<Line> lines, Runnable failed, Runnable copied) {
        // A change that is under way has its own copy made when it ends, which this one must not overwrite.
        List<AuditEntry> entries = lines.stream()
                .map(Line::entry)
                .filter(entry -> !entry.outcome().equals(AuditEntry.STARTED))
                .toList();
        List<Integer> targets = self.kernelsApartFrom(kernel);
        List<Boolean> answers = new ArrayList<>();
        for (int target : targets) {
            router.askGroup(new AdminRequest.KeepMapEntries(target, entries), target, answer -> {
                boolean wasCopied = answers.contains(true);
                answers.add(answer instanceof AdminReply.Done);
                if (!wasCopied && answers.getLast()) {
                    copied.run();
                } else if (!wasCopied && answers.size() == targets.size()) {
                    failed.run();
                }
            });
        }
    }
}

package dev.vatline.node.admin;

import dev.vatline.base.Encoder;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Page;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Ranking;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.peer.Records;
import dev.vatline.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Answers one request with several pages. The kernel does its own work, and commits, between each and the next. */
public final class PagedAnswer {
    private static final int MOST_PAGES = 128;
    private static final int MOST_BYTES = 1 << 20;

    /** Well within the patience of a {@link AdminRouter}. */
    private static final long MOST_MILLIS = 400;

    private final KernelDriver driver;
    private final Loop loop;
    private final Query query;
    private final Consumer<AdminReply> reply;
    private final long startMillis;
    private List<Fact> facts = new ArrayList<>();
    private long rowsRead;
    private long sizeBytes;
    private int pages;

    private PagedAnswer(KernelDriver driver, Loop loop, Query query, Consumer<AdminReply> reply) {
        this.driver = driver;
        this.loop = loop;
        this.query = query;
        this.reply = reply;
        startMillis = loop.steadyMillis();
    }

    public static void start(KernelDriver driver, Loop loop, Query query, Consumer<AdminReply> reply) {
        new PagedAnswer(driver, loop, query, reply).read(query);
    }

    private void read(Query next) {
        driver.read(kernel -> examine(kernel, next), this::take);
    }

    /** Reading changes nothing, so a fault in it need not stop the kernel. */
    private static AdminReply examine(Kernel kernel, Query next) {
        try {
            return new AdminReply.Examined(kernel.examine(next));
        } catch (RuntimeException e) {
            return new AdminReply.Refused("a row cannot be read: " + e);
        }
    }

    private void take(AdminReply answer) {
        if (!(answer instanceof AdminReply.Examined(Page page))) {
            reply.accept(answer);
            return;
        }
        facts.addAll(page.facts());
        rowsRead += page.rowsRead();
        boolean isRanking = query.sieve().isRanking();
        if (isRanking) {
            facts = new ArrayList<>(Ranking.best(facts, fact -> fact, query));
        } else {
            sizeBytes += Records.write(Page.class, page, new Encoder()).size();
        }
        boolean isFull = !isRanking && (facts.size() >= query.limit() || sizeBytes >= MOST_BYTES);
        if (page.rest().isEmpty()
                || isFull
                || ++pages >= MOST_PAGES
                || loop.steadyMillis() - startMillis >= MOST_MILLIS) {
            reply.accept(new AdminReply.Examined(new Page(page.timeMillis(), facts, rowsRead, page.rest())));
        } else {
            // A timer, so that the loop reads its sockets first.
            loop.schedule(
                    1, () -> read(query.over(page.rest()).atMost(query.limit() - (isRanking ? 0 : facts.size()))));
        }
    }
}

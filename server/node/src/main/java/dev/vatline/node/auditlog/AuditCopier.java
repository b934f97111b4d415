package dev.vatline.node.auditlog;

import dev.vatline.kernel.Kernel;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRouter;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.values.directory.AuditRetention.Line;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies each entry of the audit log to other disks, a few seconds after it commits: a kernel's to the keepers, and all that the
 * keepers have to a kernel on other nodes, which gives them back if the keepers lose them.
 * It sends nothing while there are no new entries. It belongs to the first loop.
 */
public final class AuditCopier {
    private static final long LOOK_NANOS = 5_000_000_000L;
    private static final long BATCH_BYTES = 256 << 10;

    /** The kernels that this node leads. */
    public interface Drivers {
        /** Runs the action on each one's loop. */
        void forEach(Consumer<KernelDriver> action);
    }

    private final Loop loop;
    private final Self self;
    private final AdminRouter router;
    private final Drivers drivers;
    private final Supplier<@Nullable KeeperCopies> keepers;
    private final Map<Integer, CopyCursor> cursors = new ConcurrentHashMap<>();
    private long skips;
    private boolean isStopped;

    /** The supplier gives null unless this node leads the keepers. */
    public AuditCopier(
            Loop loop, Self self, AdminRouter router, Drivers drivers, Supplier<@Nullable KeeperCopies> keepers) {
        this.loop = loop;
        this.self = self;
        this.router = router;
        this.drivers = drivers;
        this.keepers = keepers;
    }

    public void start() {
        loop.schedule(LOOK_NANOS, () -> {
            if (!isStopped) {
                start();
                look();
            }
        });
    }

    public void stop() {
        isStopped = true;
    }

    /** Gives copies to a kernel's host, unless it is behind with earlier ones. Senders repeat a page whose answer is late. */
    public static boolean offer(Kernel kernel, List<AuditEntry> entries) {
        boolean hasRoom = !kernel.isBehindWithAuditCopies();
        if (hasRoom) {
            entries.forEach(it -> kernel.auditCopy(
                    List.of(it.timeMillis(), it.who(), it.action(), it.subject(), it.detail(), it.outcome())));
        }
        return hasRoom;
    }

    /** As many of the first as one message should carry, and at least one. */
    static List<Line> batchOf(List<Line> all) {
        int count = 0;
        for (long bytes = 0; count < all.size() && bytes < BATCH_BYTES; count++) {
            bytes += AuditRetention.sizeOf(all.get(count).entry());
        }
        return all.subList(0, count);
    }

    private void look() {
        ClusterMap map = self.map();
        if (skips != map.version() / ClusterMetadata.LEAST_SKIP) {
            // The keepers may have lost their rows.
            skips = map.version() / ClusterMetadata.LEAST_SKIP;
            cursors.clear();
        }
        copyKeepers();
        drivers.forEach(driver -> {
            copyTables(driver, driver.id());
            map.aliases().stream()
                    .filter(alias -> map.successorOf(alias.kernel()) == driver.id())
                    .forEach(alias -> copyTables(driver, alias.kernel()));
        });
    }

    private void copyTables(KernelDriver driver, int host) {
        copyHost(driver, host);
        if (self.metadata().hasSkipped()) {
            copyHost(driver, host + CopyCursor.OF_COPIES);
        }
    }

    private void copyKeepers() {
        KeeperCopies leader = keepers.get();
        KeeperCopies.Unsent batch = leader == null ? null : leader.unsent();
        if (leader != null && batch != null) {
            router.askGroup(
                    new AdminRequest.KeepMapEntries(batch.kernel(), batch.page().entries()), batch.kernel(), reply -> {
                        if (reply instanceof AdminReply.Done && leader.equals(keepers.get())) {
                            leader.markSent(batch, () -> loop.execute(this::copyKeepers));
                        }
                    });
        }
    }

    /** On the driver's loop. The first reading costs no commit, and the second sees only what commits. */
    private void copyHost(KernelDriver driver, int host) {
        CopyCursor cursor = cursors.computeIfAbsent(host, _ -> new CopyCursor(host, 0));
        if (!cursor.news(driver.kernel()).isEmpty()) {
            driver.read(cursor::news, news -> loop.execute(() -> send(driver, cursor, news)));
        }
    }

    private void send(KernelDriver driver, CopyCursor cursor, List<Line> news) {
        if (news.isEmpty()) {
            return;
        }
        int host = cursor.host();
        CopyCursor after = cursor.after(news);
        List<AuditEntry> entries = news.stream().map(Line::entry).toList();
        var batch = new AdminRequest.KeepCopies(host, cursor.wholeMillis(), after.wholeMillis(), entries);
        router.askGroup(batch, ClusterMetadata.KEEPERS, reply -> {
            if (reply instanceof AdminReply.Entries kept
                    && cursors.replace(
                            host,
                            cursor,
                            kept.nextMillis() == after.wholeMillis()
                                    ? after
                                    : new CopyCursor(host, kept.nextMillis()))) {
                drivers.forEach(each -> {
                    if (each.id() == driver.id()) {
                        copyHost(each, host);
                    }
                });
            }
        });
    }
}

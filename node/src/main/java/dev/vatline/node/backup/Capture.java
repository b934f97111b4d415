package dev.vatline.node.backup;

import dev.vatline.base.Rows;
import dev.vatline.kernel.host.GraphScan;
import dev.vatline.log.Leadership;
import dev.vatline.log.store.View;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.ahead.AheadRows;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.platform.Loop;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One kernel's part in a backup, or in a search for cycles.
 *
 * <p>Copies are consistent if none reflects a packet that its sender put out after its own cut. So a kernel that has cut
 * stamps its packets, and a kernel that meets the stamp cuts before it takes the packet. Nothing in flight needs to be
 * recorded, because a sender's rows keep each frame until it is acknowledged.
 *
 * <p>A client can hear a result through one session and act on it through another, and carries no stamp. So a kernel that
 * has cut tells its clients nothing until all have.
 *
 * <p>None of this is stored, so a new leader would not stamp. That is why each kernel confirms, after all have cut, that
 * it has had one leader throughout.
 */
public final class Capture {
    /** The stamp of a packet that has none. No backup has this number. */
    public static final long NONE = 0;

    static final String BUSY = "another backup is under way";

    private static final int PART_BYTES = 1 << 20;

    /** A scan decodes its rows on the kernel's loop, so its parts are smaller. */
    private static final int SCANNED_BYTES = 128 << 10;

    private static final AdminReply DONE = new AdminReply.Done();

    /** A backup that has been silent this long gives way to a new one. */
    private static final long YIELD_NANOS = 3 * Source.KEEP_NANOS;

    private static final long ABANDON_NANOS = 60_000_000_000L;

    /** The longest that clients wait for the other kernels to cut. Past it, the backup fails. */
    private static final long WITHHOLD_NANOS = 3_000_000_000L;

    private final Loop loop;
    private long backup = NONE;
    private long heardNanos;
    private @Nullable View view;
    private @Nullable GraphScan scan;
    private long partsScanned;
    private boolean isConfirmed;
    private boolean withholds;
    private @Nullable Runnable resumeClients;
    private @Nullable Consumer<AdminReply> waiting;

    public Capture(Loop loop) {
        this.loop = loop;
    }

    /** What this kernel's packets must carry now. */
    public long stamp() {
        return view == null || isConfirmed ? NONE : backup;
    }

    /** Comes before the kernel is given a packet that has this stamp. */
    public void meet(long stamp, KernelDriver driver) {
        if (stamp != NONE && stamp == backup && view == null) {
            if (withholds && resumeClients == null) {
                withhold(driver);
            }
            driver.cut(rows -> view = rows);
        }
    }

    /** Takes a step of a backup. A search for cycles gives way to one at once. */
    public void take(AdminRequest.Copy request, KernelDriver driver, Consumer<AdminReply> reply) {
        if (isStart(request.step()) && scan != null) {
            end();
        }
        step(request, driver, reply);
    }

    /** Takes a step of a {@link StoppedCopy}, from a leader that runs no kernel and writes nothing. */
    public void takeStopped(AdminRequest.Copy request, Leadership leadership, Consumer<AdminReply> reply) {
        if (request.step() == Step.OPEN_STOPPED) {
            end();
            backup = request.backup();
            view = leadership.view();
            isConfirmed = true;
        }
        if (isCurrent(request, reply)) {
            switch (request.step()) {
                case OPEN_STOPPED, KEEP -> reply.accept(DONE);
                case READ -> read(reply);
                case END -> {
                    end();
                    reply.accept(DONE);
                }
                case PREPARE, PREPARE_HOLDING, CUT, CONFIRM -> reply.accept(new AdminReply.Refused("it has stopped"));
            }
        }
    }

    /** Takes a step of a search for cycles. That has a cut like a backup's, but only the references leave this node. */
    public void scan(AdminRequest.Scan request, KernelDriver driver, Consumer<AdminReply> reply) {
        step(new AdminRequest.Copy(request.kernel(), request.search(), request.step()), driver, answer -> {
            if (answer instanceof AdminReply.Done && isStart(request.step())) {
                scan = new GraphScan(request.kernel());
            }
            reply.accept(
                    switch (answer) {
                        case AdminReply.Done _ -> new AdminReply.Scanned(0, 0, List.of());
                        case AdminReply.Part(List<Rows.Row> rows) -> reduce(rows);
                        default -> answer;
                    });
        });
    }

    private AdminReply reduce(List<Rows.Row> rows) {
        return scan == null || (rows.isEmpty() && !scan.isComplete())
                ? new AdminReply.Refused("some of its frames could not be read")
                : new AdminReply.Scanned(++partsScanned, rows.size(), scan.read(rows));
    }

    private static boolean isStart(Step step) {
        return step == Step.PREPARE || step == Step.PREPARE_HOLDING || step == Step.OPEN_STOPPED;
    }

    private void step(AdminRequest.Copy request, KernelDriver driver, Consumer<AdminReply> reply) {
        if (isStart(request.step())) {
            if (backup != NONE && loop.steadyNanos() - heardNanos < YIELD_NANOS) {
                reply.accept(new AdminReply.Refused(BUSY));
                return;
            }
            end();
            backup = request.backup();
            withholds = request.step() == Step.PREPARE_HOLDING;
        }
        if (!isCurrent(request, reply)) {
            return;
        }
        switch (request.step()) {
            case PREPARE, PREPARE_HOLDING, KEEP -> reply.accept(DONE);
            case CUT -> {
                meet(backup, driver);
                reply.accept(view == null ? new AdminReply.Refused("it has stopped") : DONE);
            }
            case OPEN_STOPPED -> {
                meet(backup, driver);
                confirm(driver, reply);
            }
            case CONFIRM -> confirm(driver, reply);
            case READ -> read(reply);
            case END -> {
                end();
                reply.accept(DONE);
            }
        }
    }

    /** Refuses a step of any other backup. */
    private boolean isCurrent(AdminRequest.Copy request, Consumer<AdminReply> reply) {
        if (backup == NONE || backup != request.backup()) {
            reply.accept(
                    new AdminReply.Refused("its leader has changed, or has given this backup up as silent or slow"));
            return false;
        }
        heardNanos = loop.steadyNanos();
        return true;
    }

    public void tick() {
        if (backup != NONE && loop.steadyNanos() - heardNanos > ABANDON_NANOS) {
            end();
        }
    }

    /** Forgets any backup, and frees its rows. */
    public void end() {
        if (view != null) {
            view.close();
        }
        view = null;
        scan = null;
        partsScanned = 0;
        backup = NONE;
        isConfirmed = false;
        resumeClients();
        answer(new AdminReply.Refused("its leader has changed or stopped"));
    }

    private void withhold(KernelDriver driver) {
        Runnable resume = driver.withholdFromClients();
        resumeClients = resume;
        loop.schedule(WITHHOLD_NANOS, () -> {
            if (resume.equals(resumeClients)) {
                end();
            }
        });
    }

    private void resumeClients() {
        Runnable resume = resumeClients;
        resumeClients = null;
        if (resume != null) {
            resume.run();
        }
    }

    private void confirm(KernelDriver driver, Consumer<AdminReply> reply) {
        View cut = view;
        if (cut == null || waiting != null) {
            reply.accept(new AdminReply.Refused("it was asked to confirm out of turn"));
            return;
        }
        waiting = reply;
        resumeClients();
        driver.confirm(() -> {
            if (cut.equals(view)) {
                isConfirmed = true;
                answer(DONE);
            }
        });
    }

    private void read(Consumer<AdminReply> reply) {
        if (view == null || !isConfirmed || waiting != null) {
            reply.accept(new AdminReply.Refused("it was asked for rows out of turn"));
            return;
        }
        waiting = reply;
        // The rows that are left out come last, so only the end of the kernel's own makes an empty part.
        view.read(
                scan == null ? PART_BYTES : SCANNED_BYTES,
                rows -> answer(new AdminReply.Part(
                        rows.stream().filter(row -> !AheadRows.owns(row)).toList())));
    }

    private void answer(AdminReply reply) {
        Consumer<AdminReply> asker = waiting;
        waiting = null;
        if (asker != null) {
            asker.accept(reply);
        }
    }
}
